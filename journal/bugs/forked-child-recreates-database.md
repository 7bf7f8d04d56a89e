# A forked child created a deleted database again

**Found by:** a model testing the extension. Report: `forked_child_recreates_deleted_database`.

**Symptom:** On an inherited connection, the child read a deleted database as empty, and its write created it.

**Cause:** The child's new session had lost the fact that the connection had read the database.

**Fix:** It inherits that fact with the connection's other state.

**Failed attempts:** None.

**Cost:** None.

**Test:** `test_forked_child_recreates_deleted_database`.
