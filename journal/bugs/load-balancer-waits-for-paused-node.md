# HAProxy waited minutes for a paused node

Found by a model that ran an application: `application/load_balancer_waits_for_paused_node`.

**Symptom.** With the packaged configuration, requests that had reached a paused node waited for `timeout server`, 11 minutes.

**Cause.** A draining node and a paused one both counted as down, so neither one's sessions could be ended.

**Fix.** Any reply of `/health` other than 200 now only stops new requests (`error-status L7OKC`). No reply marks the node down,
which ends its sessions. A distinct status for draining was rejected, since nodes of earlier builds would not send it.

**Cost.** A node that is paused for over about 5 s loses the requests that it would have answered later.

**Test.** `test_load_balancer_waits_for_paused_node` in `tests/regressions/`.
