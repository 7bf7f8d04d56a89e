# An import stored purged rows under a reused name

**Found by:** a model testing the operator's tools.

**Symptom:** an import paused after its last manifest write. The database was purged, and its name was used again. The import then stored
the purged rows in `sections/frames`, where `gc` kept them and a backup copied them.

**Cause:** a command erased its late uploads only if it found the empty tombstone at its exit.

**Fix:** it also deletes the name's hints if the manifest records an irreversible delete since its own last write.

**Cost:** the new database loses its hints too, so its cold queries are slower until they are rebuilt.

**Open:** a command that is killed before that check leaves the hint, like any late upload after a purge.

**Test:** `test_late_hint_of_purged_database_is_erased_under_reused_name`.
