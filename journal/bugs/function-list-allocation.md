# A saved commit returned SQLITE_NOMEM

**Found by:** a model that failed each allocation of a host's `COMMIT` in turn, to test [another fix](index-version-unproven.md).

**Symptom:** with a computed index in the database, 953 of 954 commits returned an error, and 471 of those were saved.

**Cause:** a commit lists the host's functions on the host's connection, and ignored an error while it stepped that statement. SQLite keeps a failed allocation
until the outermost statement ends, and then reports it there.

**Fix:** that error refuses the commit, as one in the statement's preparation does.

**Cost:** none.

**Test:** `test_failed_allocation_fails_saved_commit`.
