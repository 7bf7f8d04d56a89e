# Objects in a backup were deleted while they were needed

**Found by:** models testing and reading the storage fixes: `restore_fails_backup_export`, and two leads.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A run that copied a restore failed a running export | Deletions were deferred only within one lineage | They are deferred unless the database was deleted or lost | `test_restore_fails_backup_export` |
| Two paused runs published a manifest without its objects | A run with an outdated manifest rewrote equal bytes before it deleted, which left the other's ETag valid | A run that changes no state reads the source again before it deletes | `test_paused_backups_publish_no_deleted_object` |
| `gc` in the destination deleted what a forced run had just copied | The foreign manifest's epoch had sealed those names | After replacing such a manifest, the run checks and copies again | `test_forced_backup_survives_cleanup_in_destination` |

**Cost:** one manifest read, and a second pass over a replaced database.

A `gc` that read the foreign manifest could still delete after the second pass. Publishing a placeholder before the
copy would prevent that, but an interrupted run would then leave neither database. A forced run now writes the
object `replacement` before it copies, and deletes it at its end. It sorts after the objects, so a cleanup that lists a copied
object also finds it, or reads the new manifest. That costs a PUT and a DELETE, two GETs for each page of a cleanup's
second listing, and a day without cleanup after an interrupted run. `test_paused_cleanup_damages_forced_backup` shows it.

The marker did not stop a `gc` that had selected its objects before the run, nor a purge or an earlier backup. Those objects are dead in the
destination and alive in the source, and a DELETE in flight cannot be withdrawn.

| Option | Result |
|---|---|
| A conditional DELETE | Not built: equal bytes have an equal ETag |
| Other names for the copies | Not built: it changes every manifest copy, in every later run |
| A time limit between a check and its DELETEs | Not built: a pause after the check defeats it |
| The deleting process stores its keys first, and then checks the marker | Chosen: `src/db/manifest/backup_exclusion.cc` |

The backup waits only for keys that it needs. The marker now names the replaced manifest, so an abandoned one blocks no later purge.
Every store does this, since any can become a destination, as in a failback.

**Cost:** a PUT, two GETs and a DELETE for each batch of up to 2,000 deletions, and a listing for each database of a forced run. A killed process leaves
its list, which fails a forced run that needs those keys for a day, unless it is deleted. Not covered are a process of an earlier release, a pause of
over a day, and a DELETE that the store applies after its sender has given up.

**Tests:** `test_earlier_cleanup_damages_forced_backup`, `test_earlier_backup_damages_forced_backup` and
`test_forced_backup_names_key_list_of_killed_cleanup`. The first required the run to succeed beside the paused cleanup. It now also accepts `BUSY` with an
unchanged manifest, and then requires a repeated run to succeed.

The earlier release's case is the expected failure `test_cleanup_of_old_release_damages_forced_backup`. No change of this release can stop that process.
The other two cases are fixed by [lists that never expire](../backup.md#proof-instead-of-timeouts): `test_late_delete_damages_forced_backup`,
`test_purge_paused_for_a_day_damages_forced_backup` and `test_forced_backup_checks_key_lists_after_publication`.

A model testing that fix found two more, each with the test `test_NAME`:

| Report | Cause | Fix |
|---|---|---|
| `failback_of_unchanged_database`: every forced run failed if the destination had a dead object | Both manifests had one `commit_id`, so the run took its own marker for another's | The marker also records whether a backup owns the replaced manifest |
| `cleanup_deletes_new_preserved_copy`: `gc` beside an unforced run lost one past version, or 64 after a merge | The copy has sequence 0, so it is sealed before it is published | Cleanup leaves such copies to the backup while that owns the manifest. A takeover fails the run's conditional write |

Neither costs a request. It also saw that nothing deleted a killed process's key list, which has only object names and no effect after a day.
`gc --all`, and each scheduled cleanup pass with a due marker, then deleted the expired lists, until the expiry was removed
(`test_key_list_of_killed_process_never_expires`). A repeated purge cannot delete a list earlier, since its process can be paused.

A model reviewing that change found that it deleted every day-old object under `deleting/`, including a whole store at `PREFIX/deleting`. Only a key of the form
`deleting/NAME-NONCE` now counts as a key list, also where a forced backup waits. It costs no request (`test_cleanup_keeps_store_in_key_list_directory`).
