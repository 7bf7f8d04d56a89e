# A lost manifest restarted at version 1

**Found by:** models testing recovery and reviewing the code: `recovery/backup_erases_lost_database`,
`review/restarted_manifest_reuses_lineage`, `recovery/recovered_database_stale_on_nodes`,
`recovery/damaged_manifest_unrecoverable`, `recovery/recovery_revives_revoked_token`.

**Symptom:** after the store lost a prefix and the name was created again, a backup replaced the only copy, a
connection wrote with the lost schema, nodes served the lost rows, and revoked tokens worked. No command freed
a name with a damaged manifest.

**Cause:** versions, epochs and lineages were compared between manifests that did not descend from each other.

**Fix:** a first manifest stores its random `commit_id` as `origin_id`. A process adopts another origin from a
reply that is provably newer, and mixes the origin into the lineage that its caches use. A backup refuses it.
`import FILE NAME --force` first gives a lost name a tombstone, which revokes earlier tokens, and requests a
release from every lease holder (`src/db/transfer/recovery.cc`). Two designs were rejected without being built:
starting at a version derived from the clock, which a plain `create` cannot know to do, and carrying the
revocation in the exported file's header, which makes exports differ from their imports.

**Cost:** one manifest field. A recovery also revokes valid tokens, and settings must be applied again. A
forced import of an unused name cannot be told from a recovery, and is treated as one. An owner reads its
manifest once when the change or deletion log names it. After a plain creation of a lost name, the owner
serves lease reads until then.

In an attempt to fix that, every `create` requested a release from every lease holder, and
`test_owner_serves_lost_database_after_plain_creation` passed. With 4 nodes and the reference latency, a signup took 0.54 to 0.79 s
instead of 0.16 to 0.28 s, and 4.3 s beside a paused node. On 200 nodes it would send 401 requests, also for each file of a bulk import, and
it cannot work without the nodes' token. It was discarded, and that test is expected to fail.

In a second attempt, `create` wrote `names/NAME` conditionally and concurrently with its first manifest, and requested releases only if that object existed. The test passed, and
latency was not measured. It was not adopted: it doubles a signup's writes and adds a permanent object for each name, yet misses every existing database, and any loss or rollback that
includes that object. Import and fork would need it too. No cheaper signal exists, since a lease read sends no request and the creator sees an unused name.

A third round tried the two other ways to close the gap, on one node without preload and with the reference latency. Each row is one run with 4 lost names, on a busy machine.

| Attempt | Reads of the lost rows | Median `create` command | Median warm read |
|---|---|---|---|
| Unchanged | 4 of 4 | 0.96 s | 1.1 ms |
| `create` appends the name to the deletion log | 4 of 4 | 1.03 s | 1.1 ms |
| It then also waits 2.5 s, longer than the nodes' poll interval | 0 of 4 | 4.24 s | 1.5 ms |
| No lease reads | 0 of 4 | 1.26 s | 84 ms |

The wait proves nothing for a node whose poll fails, and a bulk import would overflow the log, which clears every node's caches. Without lease reads every
warm query costs a store round trip. Neither was kept. The owner sends no request and the creator sees an unused name, so one of them must pay in every read or in
every creation. Since Coldpage could pay that, the case stays a known issue.

A fourth round bounded the delay. Only the preload read the change log, so an owner served the lost rows until its next write if the preload was
disabled or stopped. Dropping the caches stops it for 10 minutes. Now `OwnerValidator` makes every read of that log, and makes one itself after 10 s without any.
With a stopped or disabled preload, 0.4.0 still served the lost rows after 60 s, and this build does not (`test_owner_notices_plain_creation`).
Such a node costs one conditional GET every 10 s, its share of one listing in the fleet, and one manifest read for each logged change of a database that it owns. A node
with a running preload polls no more than before. A node's first read of the log validates the databases that it already owns.
A periodic manifest read would also notice a rollback by another tool, and cover an extension with `lease=on`, which does not follow the log. It was rejected by argument,
because it costs a request for each active database and period.

A model then found that this validation was tried only once: after 35 s of errors for that manifest, the owner served the lost rows without a limit. A failed
validation is now repeated every 2 s (`IndexPreloaderTest.RepeatsAFailedOwnerValidationUntilItSucceeds`). Suspending the lease reads meanwhile was rejected:
every compaction is a logged change, so an ordinary store fault would then fail warm reads. If the store refuses the creating command's write to the change
log, the owner still learns nothing. That command cannot tell a lost name from an unused one, and must not fail for every unused one.

A manifest that an earlier release creates again has origin 0, like one that it created first. For these, a backup compares the
`commit_id` that ended an epoch in both histories, or after more than 32 epochs the time of the copied version. That can cost
a read of the archive. That left no evidence if, by then, the new database was also deleted or that version had expired. The first
takeover of such a manifest now keeps the oldest entry of its history permanently, for 14 bytes. If an earlier release also makes the first 32 takeovers, it records nothing.

**Tests:** `test_NAME` in `tests/regressions/` for each report, `test_nodes_adopt_recovery_at_once`,
`test_owner_notices_plain_creation`, `test_backup_erases_database_recreated_by_old_release`,
`test_backup_compares_history_of_old_release`, `test_backup_erases_recreated_database_after_many_takeovers`.
