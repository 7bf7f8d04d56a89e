# `gc` exited with 4 after an irreversible expiry

**Found by:** a model testing the operator's tools.

**Symptom:** the store refused deletions, and `gc` exited with 4, "nothing was saved", although `undelete` no longer worked.

**Cause:** the error of a step after the manifest write was returned unchanged.

**Fix:** `CollectGarbage` returns `PARTIALLY_SAVED`, exit code 6, for every such error except damage.

**Test:** `test_gc_reports_saved_expiry`.
