# A killed fork kept purged rows in the embedded store

**Found by:** a model that read the store's code.

**Symptom:** after a fork was killed, and its source and destination were purged with exit 0, a file in `.staging` had
the rows for another day.

**Cause:** a copy stages a hard link. Only files that a PUT had staged were locked, so only those could be told from a
running writer's.

**Fix:** a copy holds a shared lock on its source before it links it, and names the link `.link`. Every listing, as that of a
purge, removes a link that it can lock exclusively. The extension is new because 0.2.0 tests `.locked` files with a shared lock,
and would remove a running fork's link. A copy that cannot lock or link its source writes the bytes to a `.locked` file.

**Cost:** an open and a lock for each copied object. The link of a killed fork of 0.2.0 still stays for a day.

**Test:** `test_killed_fork_keeps_purged_rows`.
