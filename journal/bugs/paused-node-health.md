# A resumed node passed /health before it had erased a purged database

**Found by:** a model testing recovery. Reports: `recovery/paused_node_healthy_before_erasure`.

**Symptom:** A load balancer could send requests to a node that still held purged rows.

**Cause:** `/health` read a flag that only a periodic task updated.

**Fix:** It updates the serving state first.

**Failed or rejected attempts:** None.

**Cost:** None measured.

**Tests:** `test_paused_node_healthy_before_erasure` in tests/regressions.
