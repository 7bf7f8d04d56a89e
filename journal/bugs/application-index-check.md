# The index check misjudged the application's functions and collations

Found by models that tested imports and clients. Reports: `cutover/collation_import_refused`,
`clients/overridden_function_index`, and "import does not check indexes on application functions".

**Symptom.** An intact file with a collation in an index's `WHERE` clause was refused. An index on the
application's Unicode `lower` was rebuilt with the built-in one, and its host then missed rows. An index
on `round(price, 2), slug(id)` was marked as checked, although nodes could search its first key.

**Cause.** The check used a binary collation and the built-in function instead of the application's, and
skipped a whole index for one unknown function.

**Fix.** A comparison that calls a placeholder has no result, and is repeated for each key alone. The
extension also has placeholders for the built-in functions that its host has replaced. Other programs
cannot see those, but versions of SQLite agree on letter case: so an index on `lower` or `upper` whose
non-ASCII values differ is the application's. Such an index is never rebuilt or marked automatically.
Import warns, and statements that use it on nodes fail and name `REINDEX`.

**Cost.** One scan for each key of such an index. While one differs, nodes check each version that they
write.

**Tests.** `test_collation_import_refused`, `test_index_on_replaced_function_stays_usable`,
`test_computable_keys_of_application_index_are_checked`.

## Other functions than `lower` and `upper`

A model that tested the fix found that an index on a replaced `trim` was still rebuilt, and that a condition with
both `lower` and `round` was refused. A file does not name its functions: 3.40.1's `round`, and a replacement
with its results, write the same entries. So two rules replace the special case:

- No process trusts an index that other functions computed. The extension's check calls its host's replacements,
  and their names are part of the recorded version. A host then gets an error that names `REINDEX`, and misses no
  row. Before, a host with the nodes' SQLite also marked its own index as correct for nodes.
- A key or condition with a text function is the application's if no version explains its difference: it is in
  bytes other than printable ASCII, or the expression has no unstable operation and the same values with 15 and
  17 digits.

**Cost.** In a database with computed indexes, a host runs `PRAGMA function_list` for each commit and each read of
such a root page. A mismatched index can take one more scan.

**Remaining.** Nodes rebuild an index on a replaced `round`, or with a replaced `lower` beside `round` in its
condition.

**Tests.** `test_import_keeps_index_of_other_replaced_function`, and `test_replaced_functions.py`.

## Indexes of built-in functions only

A model that tested that fix found `builtin_index_no_longer_rebuilt`: some differences between versions counted as
a replaced function, so their tables refused writes. Three more causes now explain a difference: a JSON path that
is not made of plain words, an unstable operation beside `CASE` or `iif`, and 15 digits that move other characters
into a `substr`. The cost is that a replaced text function in such an expression can look like another version.

`replace` with an empty pattern also counts as unstable, since the type of its result differs by version.

**Test.** `test_index_of_builtin_functions_is_writable`.

## `STORED` columns

The model that fixed this found the same mistake for an indexed `STORED` column with a text function. Each row whose
non-ASCII characters differed counted as the application's, and was ignored. So an `UPDATE` of another column left a stale
entry in an index that counted as checked, whether a version or a replaced function was the cause.

**Fix.** Every differing row now makes the column stale. It is recomputed if a version explains all of them, by the three causes
above. Otherwise the index is the application's: it stays unchecked, and fails once it differs.

**Cost.** One more scan of the table for each index on such a column, and two if non-ASCII text differs.

**Tests.** `test_stored_non_ascii_text_is_recomputed`, `test_update_of_replaced_stored_column_misses_no_row`.

A model that tested this fix found `replaced_lower_blocks_node_writes`: such an index made every commit fail once a host had recorded its
version. That refusal now omits the application's indexes, which stay unverified instead. Each write on a node still scans the
table (0.6 s for a million rows) until the function is loaded or the column recomputed. Test: `test_replaced_stored_column_blocks_no_other_table`.

## Indexes that depend only on a text function (open)

An index such as `lower(email)` on a text column is the same in all versions, so nothing checks it. With a replaced `lower`,
nodes miss rows, and so does a host on the entries of nodes. Import warns of it, unless the index is on a `STORED` column.

**Rejected.** Always treating them as computed would scan most stored databases before their first query.

**Failed attempt.** a0a829c set a flag in the header's index version when an import found a difference, a host had replaced the function,
or the backup API had copied the file. With the flag, these indexes counted as computed. A model that tested it found that it harmed
ordinary schemas, so it was undone:

| Report | Effect of the attempt | Test |
|---|---|---|
| `text_index_rewrites_other_column` | An index on a `STORED` `lower(email)` made import and nodes recompute an unindexed `round` column | `test_index_recomputes_no_other_column` |
| `progress_handler_counts_function_list` | Each commit of a host ran `PRAGMA function_list`, so a saved `INSERT` could return `SQLITE_INTERRUPT` | `test_text_index_runs_no_pragma_in_host` |
| `authorizer_hides_replaced_function` | A host that denies pragmas could not use its own index, and set no flag | The same |
| `replaced_lower_blocks_node_writes` | Nodes refused every commit | `test_replaced_stored_column_blocks_no_other_table` |
| `flagged_database_scans_on_each_write` | Each write to any table scanned the indexed one | `test_write_beside_replaced_text_function_scans_no_table` |
| `old_release_drops_function_flag` | A commit of 0.2.0 cleared the flag | |

**Expected failures.** `test_replaced_function_in_ordinary_index`, `test_host_checks_text_index_with_its_function`,
`test_update_of_replaced_stored_column_misses_no_row[lower(name)]`, and for a replaced `round`, `test_node_keeps_index_of_replaced_round`.

## The host's progress handler and authorizer

`progress_handler_counts_function_list` and `authorizer_hides_replaced_function` also apply to computed indexes, for which each commit of a host lists its functions.

**Symptom.** The 2,200 instructions of `PRAGMA function_list` used up a progress handler's limit, so a saved `INSERT` returned `SQLITE_INTERRUPT`. If the
handler stopped only the pragma, the host counted as one without replaced functions, and nodes missed rows of its index.

**Fix.** The list is read from the constants in `EXPLAIN PRAGMA function_list`, which calls no progress handler. The CPU time of a commit did not
measurably change. Test: `test_progress_handler_counts_function_list`.

A model testing the extension found two more regressions of that list:

| Symptom and cause | Fix and cost | Test |
|---|---|---|
| With a `SQLITE_LIMIT_VDBE_OP` of 1,000, each saved `INSERT` returned `SQLITE_NOMEM`, because the pragma's program exceeded it. | The limit is lifted for that prepare. A real lack of memory there refuses the commit. | `test_opcode_limit_fails_saved_commit` |
| Lookups in an attached database took 80 times the CPU time. It has no page cache, so each one read the root page, and the list. | A transaction lists the functions once for each index. As with a page cache, a later replacement is noticed at its commit. Outside a transaction, each lookup still takes about 0.4 ms. | `test_attached_lookups_repeat_function_list` |

An authorizer that denies or ignores the pragma had that second effect too. SQLite has no other list of functions, and no call that returns the authorizer for
restoring it. Such a host now records a fixed value in place of the hash, if its computed indexes call a function. It trusts that value, so it does not scan after its own
commits, as it would with no version. Every other process checks the index, and none overwrites it. The cost is that a difference between SQLite versions then needs `REINDEX`.

Its own check still uses the built-in functions. Forwarding every call to the host was rejected: that loses JSON subtypes and collations, so an intact index would
differ. With a replaced function, it therefore misses rows that others indexed, as on a local file. For the same reason, it trusts the entries of a process with its own SQLite version and no replaced function. At first it checked them, so a reader with such an authorizer
scanned after each commit of an ordinary connection: 110 ms instead of 2 ms with 300,000 rows. An ordinary connection still checks once after that host has written.
Tests: those that start with `test_authorizer_`.

**Remaining.** `test_attached_autocommit_lookups_repeat_function_list` is an expected failure. A list that outlasts its transaction was not tried: SQLite does not report a
registration to the VFS, so a lookup with a new function would miss rows instead of failing.
