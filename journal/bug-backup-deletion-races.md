# Objects in a backup were deleted while they were needed

**Found by:** models testing and reading the storage fixes: `restore_fails_backup_export`, and two leads.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A run that copied a restore failed a running export | Deletions were deferred only within one lineage | They are deferred unless the database was deleted or lost | `test_restore_fails_backup_export` |
| Two paused runs published a manifest without its objects | A run with an outdated manifest rewrote equal bytes before it deleted, which left the other's ETag valid | A run that changes no state reads the source again before it deletes | `test_paused_backups_publish_no_deleted_object` |
| `gc` in the destination deleted what a forced run had just copied | The foreign manifest's epoch had sealed those names | After replacing such a manifest, the run checks and copies again | `test_forced_backup_survives_cleanup_in_destination` |

**Cost:** one manifest read, and a second pass over a replaced database.

**Open:** a `gc` that reads the foreign manifest, and deletes only after the second pass. Publishing a placeholder
before the copy would prevent that, but an interrupted run would then leave neither database.
`test_paused_cleanup_damages_forced_backup` is expected to fail.
