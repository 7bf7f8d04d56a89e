# `no such table` after a refused commit

Found by a model testing the extension. 68d8f78 has it too.

**Symptom.** A table has a cascading child and a trigger on an FTS5 table that the connection has not used. After a refused commit, or a backup
that failed on a store error, the next `DELETE` from it gets `no such table`, in SQLite 3.40.1 and 3.53.4. Its repetition succeeds.

**Cause.** `CacheInvalidator::InvalidateAll` changes the schema cookie that SQLite sees. According to the report, SQLite before 3.54 gives
the same error on a local file after another connection's schema change.

**Fix.** Neither event changes the cookie of a valid schema:

- A refused commit of the extension invalidates only the pages if its cookie equals that of its base. The comparison follows `SchemaCookieGuard`, which raises
  the cookie after a change by `writable_schema`. Nodes and the CLI still discard the schema, since their base can be an unpublished commit.
- The placeholder page of a failed lock has its own cookie, so a prepare that reads it discards the schema anyway. A backup does not compare it.

**Cost.** Two reads of the cached page 1 for each commit. After a real schema change, a restore or a commit that an earlier check refuses, SQLite's own error can still occur.

**Tests.** `test_retry_after_refused_commit_finds_table`, `test_delete_after_failed_backup_finds_table`, `test_refused_commit_discards_its_schema`.
