# A paused process blocked the embedded store's other writers

**Found by:** a model testing nodes under faults. Report: `paused_node_locks_embedded_store`.

**Symptom:** After 22 of 305 pauses of an owner, no node could write its database until it resumed.

**Cause:** A writer held an exclusive `flock` on the directory from its ETag check to its rename.

**Fix:** Writers take no exclusive lock. Each gives its staged file a pending name, renames the object's other pending
files back, checks the ETag and renames its own, which fails if another writer has cancelled it. A shared `flock`
still excludes earlier releases.

**Failed or rejected attempts:** Breaking the lock after a timeout is unsafe: a writer of an earlier release can take
it once the holder resumes, and race with the one that broke it. An unlink cannot be cancelled, so a paused delete
still blocks writes of that one object. Manifests are never deleted.

**Cost:** One rename and one listing of the staging directory more for each write.

**Tests:** `test_paused_node_locks_embedded_store` in tests/regressions, and src/store/object_directory_test.cc.
