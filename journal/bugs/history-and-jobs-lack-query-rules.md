# Feeds, replicas and jobs lacked the rules of queries

Found by a model reviewing the design: `review/feed_slot_deadlock`, `review/feed_ignores_quarantine` and
`review/job_ignores_preemption`.

**Symptom.** Six row feeds of 1,000 tables deadlocked their tenant, and the feeds and compactions of other large schemas.
A quarantined database still served feeds and replicas. A job's transaction made `revoke` fail with `BUSY`.

**Cause.** Each of the three executors had its own subset of the rules. The deadlock also needed a wait for the permit of
large schemas that kept its CPU slot, and could not be cancelled. The permit's holder then never got a slot again.

**Fix.** All three run in a [`RequestScope`](../request-scope.md), which also cancels their waits. The wait for that permit
releases its slot.

**Cost.** A feed or a replica's download now ends after `--query-timeout`. A job's SQL that only waits for the writer lock
is also stopped by a preemption, and then repeated.

**Tests.** `tests/cluster/test_request_scope.py`, and `test_feeds_of_large_schema_do_not_deadlock` in
`tests/regressions/nodes/test_history_and_job_memory.py`.
