# A `tables` token read and wrote tables outside its claim

Found by a model that tested the tokens: `keys/tables_token_reads_unlisted_values`, `keys/tables_token_writes_read_only_table`.

**Symptom.** A bisection over the costs of `EXPLAIN QUERY PLAN` recovered the sampled values of an unlisted table's index.
`SELECT optimize(t)` rewrote an FTS4 table that the token could only read. `rtreecheck()` and `PRAGMA quick_check(NAME)`
read unlisted virtual tables.

**Cause.** The check skipped `EXPLAIN`, and allowed every function. A function's nested statements are in no bytecode.

**Fix.** `TableLimitChecker` checks the explained statement, as a read. The functions in the bytecode must be SQLite's
built-in ones, or in `kAllowedModuleFunctions`, so a function of a later SQLite module is refused until it is listed. The
instruction `VCheck` is refused, because `EXPLAIN` does not show its table. A read-only connection for queries, which the
report proposed, would have stopped only `optimize()`.

**Cost.** A new statement of such a token with a built-in function reads `PRAGMA function_list` once. The token cannot
check or call `optimize()` on its own virtual tables either.

**Not checked.** SQLite plans an unused `LEFT JOIN` before it removes it, so that table's statistics can influence the
order of the other tables. No test has derived a value from that.

**Tests.** `tests/regressions/clients/test_limited_token_scope.py`.
