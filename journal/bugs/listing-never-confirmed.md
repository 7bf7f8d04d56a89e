# A listing was never confirmed during uploads

**Found by:** a model testing the storage fixes: `busy_database_fails_backup`.

**Symptom:** the backup of a database that gained an object during each listing failed with `UNAVAILABLE`.

**Cause:** the fix in damaged-replies.md waited for a reply without a new key. Leases and database names are
listed by the same function.

**Fix:** a reply is also accepted once the next one has all its keys.

**Cost:** none. A listing still fails if each of 20 replies has a key that no other has.

**Tests:** `test_busy_database_fails_backup`, `ConfirmedReadTest.ListingEndsWhileLeasesAreAdded`.
