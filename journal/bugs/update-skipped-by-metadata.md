# A pass that skipped a file fenced no earlier pass

**Found by:** a model testing the fixes for processes and updates. Reports: `late_update_after_restored_path`.

**Symptom:** A symbolic link was switched to another file and back. A paused pass published the other file's rows after
the last pass had succeeded.

**Cause:** A match with the manifest's metadata hash ended a pass without a read of the import record. That assumed that
a path's metadata never returns to an earlier value.

**Fix:** A file is skipped only if the record has no changes. A pass that records changes then checks whether the path's
metadata would allow a skip, and if so starts again. A metadata hash is stored only if it still matches after the file
has been read.

**Rejected alternatives:** Hashing the link's own metadata would miss renamed directories and mounts.

**Cost:** A directory pass sends two GETs for an unchanged file instead of one, in one round. Its duration was not
measured again.

**Tests:** `test_late_update_after_restored_path` in tests/regressions.
