# A forked child resolved a label again

**Found by:** a model testing the extension. Report: `forked_child_follows_moved_label`.

**Symptom:** An inherited connection with `version=LABEL` read the label's new version, and the parent its old one.

**Cause:** The child's new session had only the selector.

**Fix:** It inherits the version's number and time. The time tells it from the same number of a purged and re-created name.

**Failed attempts:** None.

**Cost:** If that version has expired, the child gets `SQLITE_CANTOPEN`, and must open a new connection.

**Test:** `test_forked_child_follows_moved_label`.
