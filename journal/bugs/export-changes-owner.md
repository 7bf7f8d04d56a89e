# An export by another user changed the file's owner

**Found by:** a model testing the operator's tools. Reports: `export_changes_owner`.

**Symptom:** The application could lose access to its file.

**Cause:** The result of `fchown` was ignored.

**Fix:** The export fails, and the old file stays.

**Failed or rejected attempts:** None.

**Cost:** That user must remove the file first.

**Tests:** `test_export_keeps_owner_or_fails`.
