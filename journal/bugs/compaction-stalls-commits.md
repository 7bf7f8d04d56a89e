# A large compaction stops its database's commits for seconds

**Found by:** a model testing the known issues. Report: `known/compaction_stalls_commits`.

**Symptom:** After an update of a third of an 800 MB database, 32 writers saw no commit for 6 to 8 s.

**Cause:** One rewrite ran at a time, so the flush of a full log waited for the compaction.

**Fix:** [Flushes run during a compaction](../flush-and-compaction.md#flushes-during-a-compaction), which ends with a flush onto its own boot segment.

**Test:** `test_compaction_stalls_commits` in tests/regressions, and `ConcurrentFlushTest` in src/db/commit/maintenance_test.cc.
