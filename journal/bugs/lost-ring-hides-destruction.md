# The loss of a ring hides a destruction from the backup

Found by a model that ran random sequences of key operations. Release 0.4.0 has it too. It is open.

**Symptom.** After `key destroy`, and before the next backup run, the source loses the name's ring and manifest. The name is imported again,
and a forced run replaces the copy. The backup keeps the destroyed key, so old versions of its objects stay readable.

**Cause.** Only the ring lists the destroyed ids. The deletion log has only the name, as after a delete or purge, which keeps the keys.

**Why it is not fixed.** The run sees the same two rings as after a loss without a destruction: the backup has a key that the source lacks,
and the source has destroyed nothing. There, the backup has the only copy of that key, which alone opens the lost database in earlier
versions of either bucket. To remove it would destroy data that nobody asked to destroy. A second record of each destruction in the
source would only move the case to a larger loss, and `key destroy` does not know the backups.

**Workaround.** Run each backup directly after `key destroy`. After such a loss, repeat `key destroy` once the name has a ring again, and
before it gets new data. The next forced run then [removes the earlier key](backup-kept-key-of-recovered-database.md).

**Test.** `test_destruction_reaches_backup_after_loss_of_ring` is expected to fail.
