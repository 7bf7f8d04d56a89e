# A commit behind a stalled write failed after 40 s

Found by a model that checked requests against the promises: `record/queued_commit_waits_twice`.

**Symptom.** While a manifest write had no definite reply, each later commit got `COMMIT_OUTCOME_UNKNOWN` after 40 s instead of 20 s.

**Cause.** After its own timeout, the request confirmed the state that it had read, and so waited for the same write again.

**Fix.** For a transaction that has queued a commit, both waits start at that time. It has no cost.

**Test.** `test_queued_commit_waits_twice`.
