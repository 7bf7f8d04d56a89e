# The creation of an existing database waited for its transaction

**Found by:** a model testing the extension.

**Symptom:** Beside the process's own write transaction, `coldpage_create` of that database took 30 s, and returned `SQLITE_BUSY` instead
of `SQLITE_CONSTRAINT`. A `coldpage_fork` onto it waited too.

**Cause:** Both checked the manifest only under the writer lock.

**Fix:** As an import does, they also check the manifest that they have just read.

**Cost:** None.

**Test:** `test_existing_name_is_refused_during_transaction`.
