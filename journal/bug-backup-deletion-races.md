# Objects in a backup were deleted while they were needed

**Found by:** models testing and reading the storage fixes: `restore_fails_backup_export`, and two leads.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A run that copied a restore failed a running export | Deletions were deferred only within one lineage | They are deferred unless the database was deleted or lost | `test_restore_fails_backup_export` |
| Two paused runs published a manifest without its objects | A run with an outdated manifest rewrote equal bytes before it deleted, which left the other's ETag valid | A run that changes no state reads the source again before it deletes | `test_paused_backups_publish_no_deleted_object` |
| `gc` in the destination deleted what a forced run had just copied | The foreign manifest's epoch had sealed those names | After replacing such a manifest, the run checks and copies again | `test_forced_backup_survives_cleanup_in_destination` |

**Cost:** one manifest read, and a second pass over a replaced database.

A `gc` that read the foreign manifest could still delete after the second pass. Publishing a placeholder before the
copy would prevent that, but an interrupted run would then leave neither database. A forced run now writes the empty
object `replacement` before it copies, and deletes it at its end. It sorts after the objects, so a cleanup that lists a copied
object also finds it, or reads the new manifest. That costs a PUT and a DELETE, two GETs for each page of a cleanup's
second listing, and a day without cleanup after an interrupted run. `test_paused_cleanup_damages_forced_backup` shows it.

**Open:** a `gc` that selected its objects before the run. They are dead in the destination and alive in the source, and
a DELETE in flight cannot be withdrawn. A conditional one would not help, since equal bytes have an equal ETag, and other names would change
every manifest copy. The marker does not stop it: `test_earlier_cleanup_damages_forced_backup` is expected to fail. The next
run, forced or not, repairs the copy.
