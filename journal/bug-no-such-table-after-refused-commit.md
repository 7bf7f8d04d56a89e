# `no such table` after a refused commit

Found by a model testing the extension. Open. 68d8f78 has it too.

**Symptom.** A table has a cascading child and a trigger on an FTS5 table that the connection has not used. After a refused commit, or a backup
that failed on a store error, the next `DELETE` from it gets `no such table`, in SQLite 3.40.1 and 3.53.4. Its repetition succeeds.

**Cause.** `CacheInvalidator::InvalidateAll` changes the schema cookie that SQLite sees. According to the report, SQLite before 3.54 gives
the same error on a local file after another connection's schema change.

**Considered, not built.** Invalidating only the pages if the refused commit kept the cookie. An equal cookie does not prove an equal
schema: `writable_schema` changes one without the other, and a commit can depend on an unpublished predecessor that changed the schema. After a
failed lock, the changed cookie is what makes SQLite report the store's error. A stale schema could corrupt data, whereas this error saves nothing.

**Test.** `test_retry_after_refused_commit_finds_table[replaced]` is an expected failure.
