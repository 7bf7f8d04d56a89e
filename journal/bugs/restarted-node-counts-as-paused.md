# A request ended more than two nodes if slowly killed nodes restarted

**Found by:** a model testing [the fix for paused owners](two-pauses-fail-request.md), of which it is a regression. One write ended up to six nodes.

**Cause:** the router omitted the timeout of a node that was reachable again, even if another process had replied.

**Fix:** it also probes that node, and keeps the timeout if the uptime is less than the time since the copy was sent. The uptime is used
because a hop to a node that owns nothing has no incarnation.

**Cost:** one more probe, of at most 450 ms, for each such node after a request's second failure.

**Remaining:** a restart is missed if that probe gets no reply, as when only a relay reaches the node. Two timeouts of one node still count once.

**Test:** `test_slow_kill_with_restart_ends_two_nodes`.
