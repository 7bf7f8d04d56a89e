# verify reported an object that a cleanup had removed

Found by a model that tested the operator's tools.

**Symptom.** `CORRUPT_OBJECT` for an intact database, if versions expired during each of three passes.

**Cause.** The last pass returned its problems without comparing manifests.

**Fix.** If the manifest has changed again, only problems that the previous pass also found count. Without
any, the result is `SNAPSHOT_EXPIRED`, exit code 4.

**Cost.** One more manifest read in that case.

**Test.** `test_verify_reports_expired_objects`.
