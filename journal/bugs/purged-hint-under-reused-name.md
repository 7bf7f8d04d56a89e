# An import stored purged rows under a reused name

**Found by:** a model testing the operator's tools.

**Symptom:** an import paused after its last manifest write. The database was purged, and its name was used again. The import then stored
the purged rows in `sections/frames`, where `gc` kept them and a backup copied them.

**Cause:** a command erased its late uploads only if it found the empty tombstone at its exit.

**Fix:** it also deletes the name's hints if the manifest records an irreversible delete since its own last write.

**Cost:** the new database loses its hints too, so its cold queries are slower until they are rebuilt.

**Open:** a command that is killed before that check leaves the hint, like any late upload after a purge.

**Test:** `test_late_hint_of_purged_database_is_erased_under_reused_name`.

## Forks

A model that tested the fix found that a fork still left the purged rows, as in 0.4.0. The check required the command's last manifest to be
`LIVE`, but a fork copies its hints while it is `CREATING`. Both states count now, and the test also runs a fork.
