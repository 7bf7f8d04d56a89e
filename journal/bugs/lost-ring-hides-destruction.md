# The loss of a ring hid a destruction from the backup

Found by a model that ran random sequences of key operations. Release 0.4.0 has it too.

**Symptom.** After `key destroy`, and before the next backup run, the source loses the name's ring and manifest. The name is imported again,
and a forced run replaces the copy. The backup keeps the destroyed key, so old versions of its objects stay readable.

**Cause.** Only the ring listed the destroyed ids. The run saw the same two rings as after a loss without a destruction, where the backup
has the only copy of the key, and must keep it.

**Fix.** Before a destruction removes a key, it stores an empty record under `destroyed-keys/`, in the store and not the key store. A run
looks for the record of each unmarked key that only the backup has, and marks that key. After a successful copy, it removes that key and
the earlier ones that the source lacks. Marking those too was the first attempt, and would have repeated
[an earlier bug](refused-backup-marked-key.md).

**Cost.** One PUT and one empty object for each destroyed key. One GET in each run for each key that only the backup has.

**Limit.** A destruction by 0.4.0 has no record, and a run of 0.4.0 reads none. A loss of the record too hides the destruction as before.

**Tests.** `test_destruction_reaches_backup_after_loss_of_ring` and `KeyRingTest.MarkOfTheBackupReachesOnlyEarlierKeys`.
