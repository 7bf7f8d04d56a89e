# With foreign keys off, a `tables` token needs tables that it does not use

Found by a model that tested the fix of [the check for orphans](orphan-check-reveals-keys.md), which caused it.

**Symptom.** A token that lists parent and child gets `SQLITE_AUTH` for a parent's `REPLACE`, because a trigger of a
cascade, which cannot fire, writes an unlisted table. A key with a missing parent table or a "foreign key mismatch" fails
such a token's writes with `SQLITE_ERROR`.

**Cause.** `SqlSession::CheckTableLimits` compiled the statement with foreign keys on, with their actions and triggers.

**Fix.** `TableLimitChecker::CheckRelatedTables` requires only the parents and children of the tables that the statement
writes. If one is unlisted, the program with foreign keys on tells whether the statement can change their key, so an update
of another column still needs none. If that program does not compile, each related table counts.

**Cost.** None is new. With all related tables listed, the write is no longer compiled again.

**Tests.** `test_unenforced_write_needs_no_table_of_cascade_trigger`,
`test_invalid_foreign_keys_fail_no_unenforced_write` and `test_write_of_trigger_needs_related_table`.
