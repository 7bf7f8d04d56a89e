# HAProxy ended the requests that a draining node forwarded

Found by a model testing the operator's tools: `ops/haproxy_cuts_draining_requests`.

**Symptom.** About 2.4 s after SIGTERM, a write that the node was forwarding got status 502.

**Cause.** The node closed its port before it waited for forwarded requests and WebSockets. HAProxy's check was then refused, and
`on-marked-down shutdown-sessions`, which bounds the wait for a paused node, closed every connection.

**Fix.** The port stays open until the connections from before the end of the drain time have no request, and all WebSockets have
closed. Later connections do not delay that, and a new WebSocket gets status 503.

A model testing this fix found `drain_cuts_late_requests`. Both waits shared one deadline, so after an idle WebSocket had used it up,
later requests were cut. All requests now have another `--drain-timeout` after the port has closed. Giving it only to later connections
missed a late request on an older one (`drain_cuts_pooled_connection`).

**Cost.** A drain can take `--drain-time` and three times `--drain-timeout`, which is 47 s by default.

**Tests.** `test_haproxy_cuts_draining_requests`, `test_drain_cuts_late_requests`.
