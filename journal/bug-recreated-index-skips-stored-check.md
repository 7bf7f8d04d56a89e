# A re-created index skipped the check of its STORED column

Found by a model testing the clients: `recreated_stored_index`. 68d8f78 has no such check.

**Symptom.** One transaction dropped an index on a `STORED` column, copied in rows of another SQLite version or swapped the table, and created the index
again. A later `UPDATE` corrupted it.

**Cause.** An index with an old name and text counted as old. SQLite can also reuse its root page number.

**Fix.** In a commit with a schema change, an index counts as old only if its root page is unchanged. `VACUUM` adds no values, and is exempt.
There was no failed attempt.

**Cost.** A transaction that changes the schema and writes such an index can scan its table. Where a correct value counts as stale, which is a known
issue, it is now refused like a new index.

**Test.** `test_recreated_index_finds_rows`.
