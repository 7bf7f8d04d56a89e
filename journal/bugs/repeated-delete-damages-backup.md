# A repeated DELETE removed an object from a forced backup (partly open)

**Found by** a model testing backups; see [the earlier prototypes](../backup.md#a-delete-that-is-applied-twice).

**Symptom.** The destination had deleted an object, and `backup --force` copied it again and exited with 0. A store or proxy then applied
the old `DELETE` a second time, and `verify` found the copy corrupt.

**Cause.** A key left its list under `deleting/` after a definite reply, so a run could write a key that had been deleted.

**Fix.** No run writes such a key. There are two kinds:

- **It died in the destination's history.** `BackupObjects::CheckWereNeverDeleted` refuses a missing key that the replaced manifest has
  sealed and does not reference. The earlier prototype refused every missing sealed key. This one allows a referenced key, which the store
  has lost, and a key of an epoch that the two manifests started differently or of another origin, which the destination never had. So
  repairs, the recovery of a lost manifest, and a rollback or failback within the restore window still work.
- **A forced run deleted it** with the history that it replaced. That run keeps its key list, in case the rollback is undone.

| Safe run that is refused | Way forward |
|---|---|
| A forced run after a rollback or failback, if the destination has expired a version that the source needs | A new destination, which the error names. The manual also has steps that keep the destination and erase the database's history |
| A forced run after a purge in the destination | The same |
| A run after a rollback was undone | The same |
| A forced run if either side has had 32 takeovers since they diverged, and the source has objects of those epochs that are [older than the destination's last write](forced-backup-refuses-new-objects.md) | The same |

**Cost.** Those runs need a full copy, which is the earlier objection: the refusal also applies on a correct store. Each replacement that
deletes objects leaves one key list, which later runs of that database read with one GET. Ordinary runs send no other new request.

**Not fixed.** The evidence is the destination's manifest. It is gone if that manifest was lost or damaged after the deletion, or if one
forced run has replaced it and a second rollback then needs an object that expired before the first. A run that is paused for over a day
can also lose a copied object to cleanup, and fails; the next run copies it again. A permanent record of all deleted keys would be
complete, but grows with each cleanup in every store, and 0.4.0 has written none.

**Tests.** `test_repeated_delete_damages_forced_backup`, whose case `lost_manifest` is expected to fail,
`test_undone_rollback_copies_no_deleted_key`, `test_rollback_past_expiry_needs_new_destination`,
`test_forced_backup_copies_objects_of_repeated_epochs`, `test_failback_repairs_lost_objects`.
