# With foreign keys off, a `tables` token needs tables that it does not use

Open. Found by a model that tested the fix of [the check for orphans](orphan-check-reveals-keys.md), which caused it.

**Symptom.** A token that lists parent and child gets `SQLITE_AUTH` for a parent's `REPLACE`, because a trigger of a
cascade, which cannot fire, writes an unlisted table. A key with a missing parent table or a "foreign key mismatch" fails
such a token's writes with `SQLITE_ERROR`.

**Cause.** `SqlSession::CheckTableLimits` compiles the statement with foreign keys on, with their actions and triggers.

**Possible fix.** Derive the related tables from `pragma_foreign_key_list` of the written tables.

**Tests.** `test_unenforced_write_needs_no_table_of_cascade_trigger` is expected to fail.
