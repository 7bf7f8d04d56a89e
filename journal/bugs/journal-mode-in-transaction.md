# `PRAGMA journal_mode` reported a change that SQLite ignores

**Found by:** a model, on an empty database after `BEGIN IMMEDIATE`. A comparison of 36 sequences with SQLite 3.40.1 found the other cases.

**Symptom:** in a transaction with changes, `PRAGMA journal_mode = WAL`, `MEMORY` or `OFF` replied with that mode. SQLite keeps and reports the old one.
In an empty database, `BEGIN IMMEDIATE` is such a change. No data is affected.

**Cause:** `PragmaFilter` emulates these modes, and does not know of transactions.

**Fix:** while the main journal is open, a node ignores the assignment, and replies with the current mode. It costs one file control for each such pragma.

**Open:** SQLite fails a change to or from `WAL` in a transaction without changes. A node accepts it. That error was not built, because it would
fail scripts that work on 68d8f78. The extension is unchanged: its manual says that these modes are reported as set.

A model testing the fix found `journal_mode_reply`. The query for the reply depended on `full_column_names`, and on a table named `pragma_journal_mode`. The reply now comes from a variable of the stream.
A stateless baton carries it, so `journal_mode = WAL` at start-up no longer makes a node hold the stream, which expired after 60 s (`test_stateless_baton_has_journal_mode`).
Only `PERSIST` and `TRUNCATE`, which change the pager, still do. The ignored pragma also no longer sets the mode of `temp`, which remains open.

**Tests:** `test_journal_mode_after_change_matches_sqlite`, `test_ignored_journal_mode_has_one_column`, and the expected failures
`test_ignored_journal_mode_reaches_temporary_schema` and `test_change_to_wal_mode_fails_in_transaction`.
