# A half-closed request had an unknown outcome through another node

Found by a model testing the HTTP server: `frontend/half_closed_request_fails`.

**Symptom.** A client closed its sending side after a write, as `nc -N` does. The owner saved it and replied with 200.
Through another node it was saved too, but got `COMMIT_OUTCOME_UNKNOWN`.

**Cause.** A node takes a FIN for a disconnect. The entry node then closed its connection to the owner, and so lost the
reply.

**Fix.** If the pipeline closes its stream, the entry node cancels the request, closes only its own sending side, and
relays the owner's reply. The first attempt sent only the cancellation. The statement then kept running, because an
owner stops only once it also sees the FIN. Other pipelines are abandoned as before, since a transaction must not
outlast its client.

A FIN still stops a running statement, such as a cold read, with `CANCELLED`. `close` and `shutdown` send the same
packet, and a disconnect must stop a statement within 1 s. Early bytes of the response would draw a reset from a closed
socket, but only after a round trip, in which the write of a client that has already given up would commit. HAProxy's
`abortonclose` also takes a FIN for a disconnect. The manual states this rule.

**Cost.** After a disconnect, the entry node holds such a write until the owner has stopped or committed it.

**Test.** `test_half_closed_request_reports_its_outcome` in `tests/regressions/nodes/test_limit_enforcement.py`.
