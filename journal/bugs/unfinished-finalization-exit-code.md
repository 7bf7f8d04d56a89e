# An unfinished finalization reported that nothing was saved

Found by a model that tested the operator's tools.

**Symptom.** If a manifest's write got a 503, `upgrade --finalize` exited with 4, "nothing was saved", after the irreversible change of the store's format.

**Cause.** `FinalizeUpgrade` returned the code of the failed step.

**Fix.** A temporary error after the format's change gives the exit code 6, which asks for a repetition.

**Cost.** None.

**Test.** `test_unfinished_finalization_reports_saved_change`.
