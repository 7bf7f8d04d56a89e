# A pull committed the positions of pushes

Found by a model that tested the fix of [turso-push-changes-other-rows.md](turso-push-changes-other-rows.md). That fix caused the first three rows. The others are also in 0.4.0.

| Report | Symptom | Fix |
|---|---|---|
| `pull_fails_while_writes_are_blocked` | After a restore, each pull failed while writes were blocked or the database was full | A pull commits nothing |
| `pull_blocks_import_update` | After a forced import and a pull, `import --update` was refused | Likewise |
| `purged_client_names_reach_next_tenant` | The name's next database got each old `clientName` in its table, and its long polls were refused | A push writes only its own row. A purge erases the records. Only a push since the last replacement stops long polls |
| `read_only_pull_undoes_restore` | After a pull with a read-only token, the next push repeated undone rows | Every pull across a replacement gets the records |
| `push_of_previous_release_undoes_restore` | A replica whose last push went to 0.4.0 had no record | A restore or forced import first copies the table's rows into the records |

**Cause.** The first push or pull after a replacement copied all records into the table, with an ordinary commit. See [the design](../turso-push.md#the-position).

**Cost.** A restore and a forced import also load the replaced version, and read its schema and the client's table. If that fails, they keep the existing records.
The first pull across a replacement parses the schema with SQLite. Until its next pull, the replica can have rows of that table which the database lacks.

**Open.** Undone rows still return in these cases:

- A node of 0.4.0 answers the replica's first query or pull after the replacement.
- The last push went to 0.4.0, and the replacement is a re-creation, or is made by 0.4.0.
- The name is re-created, and the deleted database has been purged or has expired, or the new one has also been restored or imported. That keeps the old clients' names from the replicas of the new database.
  A version in each record would allow an exact choice. It was not built.

**Tests.** `test_pull_after_restore_commits_nothing`, `test_next_pull_replaces_merged_pages`, `test_restore_keeps_position_without_record`, `test_next_database_gets_no_client_name`, and the
seeded `test_replicas_save_each_row_once`.
