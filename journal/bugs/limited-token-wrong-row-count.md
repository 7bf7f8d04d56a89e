# A limited token's write reported the wrong number of changed rows

**Found by** a model testing clients. It came from [the check for orphans](limited-token-commits-orphans.md); 0.4.0 is right.

**Symptom.** With a `data` token, foreign keys off and no transaction, an `UPDATE` of 50 rows whose trigger maintains an FTS5 table reported 1 row, and so did
`changes()`. After a refused commit, `changes()` counted rows that were not kept.

**Cause.** `RunCheckedChange` puts the statement between `BEGIN` and `COMMIT`. FTS4 and FTS5 flush in that `COMMIT`, and their statements overwrite the counter.
In autocommit mode, SQLite sets it after the flush.

**Fix.** That function restores the statement's counters after its `COMMIT`, and sets `changes()` to 0 after its `ROLLBACK`.

**Tests.** `test_full_text_write_reports_changed_rows`, `test_refused_orphan_counts_as_no_change`.
