# A relay of 0.4.0 expired the transaction of a read-only token

**Found by:** a model testing faults. A link was down for 1.5 s, and the third node ran 0.4.0. The next statement of a read-only token got
`STREAM_EXPIRED`. It is a regression of [relaying batons](baton-waits-for-failed-link.md).

**Cause:** a node of 0.4.0 relays a baton only in a resent copy of a request that can commit. Any other request had no second route.

**Fix:** after that refusal, which runs nothing, such a request takes the direct link, as in 0.4.0.

**Cost:** it waits up to 2 s for that link, as in 0.4.0.

**Test:** `test_read_only_baton_bypasses_relay_of_0_4_0`.
