# Stalled followers of large commits exhaust the request memory

Open. Found by a model that tested the fix of [followers that did not read](stalled-followers-delay-others.md). Version
0.4.0 has it in another form: it disconnects the other follower at once.

**Symptom.** On a node with 1 GiB, 30 followers stall in a commit of 6 MB in each of six databases. Another tenant's
follower then gets its commit after 6 s, or is disconnected after 16 s. With 40 stalled followers, a query of 1 MB on
their database gets `OVERLOADED`.

**Cause.** `HistoryRequest::RunSend` frees the follower's turn but keeps up to 8 MiB charged. So since that fix,
`follower_buffers` does not bound the followers' total.

**Possible fix.** Bound the held bytes for each database, or disconnect a stalled follower when another request waits for
memory.

**Tests.** None.
