# drizzle-kit's push does not change a column (open)

Found by a model that reviewed the manual's caveats, and reproduced with drizzle-kit 0.31.11. No row is lost.

| Dialect | Symptom | Cause |
|---|---|---|
| `turso` | The column stays as it was | It sends libSQL's `ALTER COLUMN ... TO`. The node's error names the remedy, but drizzle-kit exits with 0 |
| `sqlite` | With child rows, `__new_NAME` remains | Each statement has a stream of its own, so `PRAGMA foreign_keys=OFF` ends before `DROP TABLE` |

No fix was built. The first needs a new SQL statement. In the second, nothing relates the pragma to the later
`DROP TABLE`, so a node could only delete the child rows or commit orphans. Use `generate` and `migrate` with
`sqlite`.

**Test.** `test_drizzle_push_skips_column_change`, an expected failure.
