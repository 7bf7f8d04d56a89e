# A backup wrote keys to the wrong place, or failed to repair them

Found by a model testing the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| A backup into a key store destroyed another store's keys, or made its own source unreadable. A key store also opened as a store | A location with a branch key was its own key store without a check | Every start compares `key-store-id` with `keys/id`. The id alone marks a key store, except in a store whose recovery has deleted the binding |
| A recovered backup accepted the source's key store too, so `key destroy` left its own copy of the key | The error advised binding it | A store with its own `keys/id` refuses another key store, and says to unset the variable |
| A refused run had already bound a foreign store to the master key | The keys were opened before the destination's checks | Those checks run first, without writes |
| `--force` could not repair a damaged ring | Every update decoded it | A forced run treats it as missing. A damaged branch key is restored from its copy |
| After a recovery of the keys, the source's plain objects counted as damage | The backup's ring refused plaintext that the source's allowed | It allows plaintext as long as the source's does |
| A paused run stored an encrypted database's rows as plaintext | It read the ring only before the manifest | [`CopyKeysOfManifest`](paused-backup-used-destroyed-key.md) |

**Cost.** A start takes two GETs for the binding, also if the store is its own key store. Until a partly plain database is rotated, each run reads the
header of each of its copy's objects. A store that has lost only `keys/id` no longer opens until `key-store-id` is deleted, as the error says.

**Tests.** `tests/regressions/keys/test_key_loss.py`.
