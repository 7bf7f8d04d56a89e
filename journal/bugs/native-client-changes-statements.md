# The native libsql package changed the meaning of statements

**Found by:** a model testing clients, with libsql 0.5.29.

## `last_insert_rowid()` was 0

**Symptom:** outside a transaction, the insert after an insert stored 0 for `last_insert_rowid()`. `changes()` was 0 too.

**Cause:** the package [closes its stream](native-client-closes-transaction.md) after `run()` and `exec()`.

**Fix:** on a stream without a transaction that has changed no row, this client's query or DML gets `UNSUPPORTED` if it calls `last_insert_rowid()`,
`changes()` or `total_changes()` before `RETURNING`, and no write precedes it in the request.

The entry node sees neither a held stream's counters nor the schema. So the session also refuses `last_insert_rowid()` and `changes()` for this client until
its stream has run DML, in a transaction and in a query's view too. The entry node marks a forwarded request with a header, which 0.4.0 ignores.

**Cost:** three safe programs are refused: one that expects the 0, one that reads `changes()` after a `get()` that changed no row, and an insert of several rows
that refers to its own previous row. Each works in a transaction after any DML, even one that changes no row.

**Open:** triggers and `RETURNING` usually read the counters of their own statement, so they are not refused, and neither is a write's view, which the authorizer
reports like a trigger. `total_changes()` stays allowed in a transaction, where differences are right. An earlier rowid is also 0 after an `UPDATE` of a later
transaction. `test_native_trigger_loses_earlier_rowid` is an expected failure.

**Tests:** `test_native_refuses_counters_of_closed_stream`, `test_native_transaction_refuses_earlier_counters`.

## `LIMIT a, b` became `LIMIT a OFFSET b`

**Cause:** the client parses and prints each statement, also a replica's writes, and prints that clause wrongly.

**Wrong argument:** this entry said that a program with `LIMIT a OFFSET b` sends the same text. A model that tested the argument found that only the execution is
printed. The `describe` of `prepare()` has the application's text, as do `execute()` and `batch()` on a replica of `@libsql/client`.

**Fix:** this client's `describe` gets `UNSUPPORTED` if a `LIMIT` clause has a comma outside parentheses. The stream and its transaction continue.

**Cost:** a scan of the tokens for each such request. `LIMIT 5, 5` is refused although the swap is harmless.

**A regression of this fix** (`insert_select_limit_is_refused`, found by a model): it assumed that `LIMIT` ends its statement or parentheses, and so refused
a comma in the `RETURNING` or `ON CONFLICT` of an `INSERT ... SELECT`. Those two keywords now end the clause too. Nothing else can follow it in SQLite's grammar.

**Tests:** `test_native_accepts_comma_after_limit`, `test_native_refuses_comma_in_limit`, `test_libsql_replica_refuses_comma_in_limit_of_write`.

## Open

| Symptom | Why no node can prevent it | Expected failure |
|---|---|---|
| `exec()` still swaps the values of `LIMIT a, b`. | It sends no `describe`. A script with `LIMIT a OFFSET b` arrives as the same text. | `test_native_script_swaps_limit_and_offset` |
| A failed `exec("INSERT ...; COMMIT")` rolls the enclosing transaction back. `inTransaction` reports that. | The client appends `close` for the `COMMIT`. Not attempted: failing that `close` would keep the transaction, but its effect on the client's error and on `inTransaction` is untested. | `test_native_script_error_ends_enclosing_transaction` |
