# A forwarded write continued for 2 s after its client disconnected

Found by a model that tested the clients: `clients/forwarded_disconnect_commits`.

**Symptom.** A transaction committed up to 1.8 s after the disconnect.

**Cause.** A forwarding node also disconnects before it resends, so the owner waited for another copy.

**Fix.** Before it closes for a disconnected client, a node posts the request's nonce to
`/internal/cancel-request/`. The owner then does not wait, and a node that has forwarded it again passes that
on.

**Cost.** One peer request for each such disconnect. Earlier releases reply 404, and wait as before.

**Test.** `test_forwarded_disconnect_commits`.
