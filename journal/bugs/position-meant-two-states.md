# A version or a replica's position meant two states

Found by models testing the feeds, the clients and the manual, and reviewing the code: `feeds/recovered_name_keeps_cursor`,
`user/recovered_database_stops_search_index`, `clients/second_recovery_mixes_pages`, `clients/recreated_name_mixes_pages`, `review/replica_tag_collision`,
`specs/libsql_replica_mixes_recreated_database`, `clients/store_clock_mixes_pages`. The row feed after a recovery from a backup was a known issue.

**Symptom.** After a recovery, readers of the feeds kept lost rows and skipped new commits. libSQL's replicas mixed the pages of two databases after a second recovery from one
backup, or a re-creation 1,023 versions after the last, and skipped commits after the store's clock had been ahead.

**Cause.** A recovery reused version numbers. The replicas' identity was a sum that two histories could share, modulo 1,023, and a correction of times reopened a
generation that replicas had left.

**Fix.** A recovery skips the numbers that can have been used, and every break changes the [history's identity](../history-identity.md). A `since` that was skipped or is
ahead gets 410, and a skipped number selects no version.

**Cost.** Four manifest fields, of up to about 900 bytes after 32 recoveries, and no store request for a query or commit. After a recovery, or a forced import of an unused name
that cannot be told from one, versions have 16 digits. A barrier now takes a backup's copy over, as a node's read does. A correction of times across a quarter of an hour ends
libSQL's replicas.

**Open.** Numbers still repeat after a rollback of the store by other tools, and after a plain `create` of a lost name, whose owner also
[serves the lost rows](restarted-manifest.md) for a time. Neither was attempted again.

**Tests.** `tests/regressions/clients/test_history_identity.py`, and `test_row_feed_continues_after_recovery_from_backup`.
