# A read rolled back a write transaction on a draining node

**Found by:** the session test on a16b310, in 3 of 627 node replacements: seeds 1642, 2020 and 2027 got `STREAM_EXPIRED`.
Alone they passed. All three failed with a pause of 2 s after each replacement.
A model checking a cluster's record reported it too, as `test_reader_expires_idle_writer_during_drain`, which passes with this fix.

**Cause:** the first read of a deferred transaction [waits for a draining owner's release](sigterm-fails-requests.md), and
requests it as a write does. The owner counted every release as a waiting writer. So its write transaction had the idle timeout of
2 s instead of `--transaction-idle-timeout`, although no writer waited. The [move of queued transactions](write-waits-for-draining-queue.md)
was suspected, and has no part in it.

**Fix:** such a read sends `ReleaseCondition::kForReader`. A release counts as a waiting writer only once an ordinary request has started or
overlapped it. The condition is a query parameter, since earlier releases ignore that, and would answer a new path with 404. A request in a
lease has no condition, so a read sends none there.

Refusing the release while a write transaction is open was considered and not built: a queued transaction can begin to write after
the release has started.

An owner of an earlier release treats the request as before.

**Test:** `test_reader_expires_transaction_of_draining_owner`.

## A deferred writer waited 10 s

**Found by:** a model testing that fix. Behind an abandoned write transaction on a draining node, `BEGIN`, `SELECT`, `INSERT`, `COMMIT`
took 10.1 s instead of 2.1 s, although writes are promised within 6 s.

**Cause:** the first read waited for the queue's limit, so the client could not send the write that would have ended the idle transaction.

**Fix:** the owner refuses `kForReader` with status 409 while a waiting writer would end its transaction. The read then runs on a snapshot,
and a later write requests the release. The case takes 2.2 s, and 2.4 s with six clients.

Rejected by argument: using the query's history, which is on the draining node; and a shorter limit for every first read, which gives
`SQLITE_BUSY` behind a writer that is active.

**Cost:** if the idle transaction commits after that read, the deferred one's write gets `SQLITE_BUSY`, as it does without a drain.

**Test:** `test_deferred_writer_waits_for_idle_transaction_in_drain`.
