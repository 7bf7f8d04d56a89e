# A WebSocket's revocation check could not be stopped

Found by a model testing the limits: `hello_delays_shutdown`. No release has the bug.

**Symptom.** While the store stalled, a `hello` got no reply. After its client had disconnected, SIGTERM took 34 s instead of 8 s.

**Cause.** The [revocation check](effects-before-token-check.md) waited for the manifest outside any `CancellationScope`,
and the shutdown waited for the check.

**Fix.** The wait ends at a disconnect, or after 2 s.

**Cost.** If the store takes longer, a revoked token gets `hello_ok`. Its requests are still refused.

**Tests.** `test_hello_delays_shutdown`, `test_hello_gets_reply_during_store_stall`.
