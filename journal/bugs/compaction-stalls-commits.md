# A large compaction stops its database's commits for seconds

**Found by:** a model testing the known issues. Report: `known/compaction_stalls_commits`.

**Symptom:** After an update of a third of an 800 MB database, 32 writers saw no commit for 6 to 8 s.

**Cause:** One rewrite runs at a time, so the flush of a full log waits for the compaction.

**Status:** Open. In a repeated run, the gap was 6.8 s, and none of 1,977 commits failed. The wait obeys the request's
timeout and cancellation. Removing it needs a compaction that can be rebased over flushes, which was not attempted.

**Test:** `test_compaction_stalls_commits` in tests/regressions, an expected failure.
