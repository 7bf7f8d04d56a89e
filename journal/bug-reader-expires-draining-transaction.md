# A read rolled back a write transaction on a draining node

**Found by:** the session test on a16b310, in 3 of 627 node replacements: seeds 1642, 2020 and 2027 got `STREAM_EXPIRED`.
Alone they passed. All three failed with a pause of 2 s after each replacement.

**Cause:** the first read of a deferred transaction [waits for a draining owner's release](bug-sigterm-fails-requests.md), and
requests it as a write does. The owner counted every release as a waiting writer. So its write transaction had the idle timeout of
2 s instead of `--transaction-idle-timeout`, although no writer waited. The [move of queued transactions](bug-write-waits-for-draining-queue.md)
was suspected, and has no part in it.

**Fix:** such a read sends `ReleaseCondition::kForReader`. A release counts as a waiting writer only once an ordinary request has started or
overlapped it. The condition is a query parameter, since earlier releases ignore that, and would answer a new path with 404. A request in a
lease has no condition, so a read sends none there.

Refusing the release while a write transaction is open was considered and not built: a queued transaction can begin to write after
the release has started.

**Cost:** behind an abandoned write transaction on a draining node, a deferred transaction's first read waits up to the queue's 10 s instead
of 2 s, unless a writer waits too. An owner of an earlier release treats the request as before.

**Test:** `test_reader_expires_transaction_of_draining_owner`.
