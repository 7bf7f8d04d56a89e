# A re-created index skipped the check of its STORED column

Found by a model testing the clients: `recreated_stored_index`. 68d8f78 has no such check.

**Symptom.** One transaction dropped an index on a `STORED` column, copied in rows of another SQLite version or swapped the table, and created the index
again. A later `UPDATE` corrupted it.

**Cause.** An index with an old name and text counted as old. SQLite can also reuse its root page number.

**Fix.** In a commit with a schema change, an index counts as old only if its root page is unchanged. `VACUUM` adds no values, and is exempt.
So is a database with only one table that has `STORED` columns, if its definition is unchanged.
A model testing the exemption found that this condition was missing: `recreated_index_in_single_table`, which is also its test.

**First attempt.** It lacked that second exemption, and its scan prefetched nothing. A model testing it found `migration_scans_cold_table`: a migration of 10 MB took
90 s instead of 1.6 s. Forwarding only the prefetch calls left 35 s; the scan now reads unchanged pages through the session, which reads ahead.
The same model's `newly_refused_statements` showed that `SELECT 1;; VACUUM` was not recognized as `VACUUM`, which is fixed.

**Cost.** A transaction that changes the schema and writes such an index can scan its table. Where a correct value counts as stale, which is a known
issue, it is now refused like a new index.

**Test.** `test_recreated_index_finds_rows`, `test_migration_scans_cold_table`, `test_refused_valid_statements.py`, whose expected failures show the remaining refusals.

**Superseded.** Release 0.4.0 [keeps `STORED` values and checks each commit](../stored-columns.md). The recomputation and its tests are deleted.
