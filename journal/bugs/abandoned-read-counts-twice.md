# An abandoned read counted twice

Found by a model testing [the previous fix](failed-requests-miscounted.md), which caused it: `abandoned_read_counts_twice`.

**Symptom.** If the client of a forwarded read disconnected, both nodes added it to the path `warm` and to the slow log.

**Cause.** The entry node records each request that it ends with an error of its own, also one that the owner was running.

**Fix.** The entry node does not record a request whose copy it has abandoned, except in the path `forwarded`.

**Cost.** A copy that the peer had not started yet counts only in that path.

**Test.** `test_abandoned_read_counts_once` in `tests/regressions/nodes/test_monitoring_signals.py`.
