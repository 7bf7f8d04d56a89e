# A write waited for the whole queue of a draining owner

**Found by:** the fault test, on e340ee7: two first writes after a SIGTERM took 6.3 and 8.2 s, against a limit of 6 s.

**Cause:** a draining owner served every deferred transaction that was already queued, so that SIGTERM
[fails none](sigterm-fails-requests.md). Each can take a second. New writes go to the successor and wait for the release, whereas
on the owner a write waits for one such transaction at most. 68d8f78 releases earlier, and passes the test.

**Fix:** once the node has announced its drain, and while it has an active peer, a waiting request leaves the queue and is routed again.
It has run nothing, and a portable stream has lost its baton in `DetachStream` by then. A request leaves only once, since it returns
if no peer accepts it.

The model that fixed this found a second fault, which the move would have made common. A write that waited for the release outlasted
its lease in the successor's queue, so the next transaction read before that write's commit, and got `SQLITE_BUSY`. A transaction that
has waited for the release now renews the writers' leases.

**Cost:** a moved transaction loses its position in the queue, and its wait of at most 10 s starts again.

**Tests:** `test_write_waits_for_queue_of_draining_owner`, `test_queued_transactions_move_to_successor` and
`test_first_read_follows_write_that_waited_for_release`.

## Regressions of the move

A model testing the fix found three. None lost or repeated a write.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With a paused successor, requests returned and got `UNAVAILABLE` 2.6 s after SIGTERM | The drain did not count them, and then stopped all older queries | It stops queries only once `--drain-timeout` has passed | None of its own |
| The port closed between two requests of a moved transaction | The node held no stream for it | After a move, the port stays open until no request with a baton has ended for `--drain-time` | `test_drain_ends_before_rerouted_transaction` |
| Five of six transactions got `SQLITE_BUSY` | They moved to a node of a23bdae | No request moves while an active member runs that release | `test_queue_moves_to_previous_release` |

**Cost:** after a move, the exit takes up to `--drain-time` longer, or up to `--drain-timeout` if clients keep sending such requests. A client
that is idle for longer than `--drain-time` still finds the port closed, as with any transaction that the node only forwards. Beside a23bdae,
a write waits for the whole queue again.

A model testing that change found that the port still closed while a moved transaction ran a statement for longer than `--drain-time`.
The drain counted only requests on older connections. After a move it now counts all. **Cost:** any continuous traffic can then keep the
port open until `--drain-timeout`. **Test:** `test_port_closes_during_rerouted_statement`.

A model checking a cluster's record found two more cases on a16b310. A transaction that moved after a lone `BEGIN` did not count as moved.
And `--drain-time` ran from the end of the query, so a slow download used it up. The rule is now that the port outlasts the idle timeout of
a transaction that moved during the drain, by either route. The node tracks such a transaction by the baton of each reply.

The first version counted them per database, from their SQL. A model testing it found that the port closed after a failed `COMMIT` or a skipped `ROLLBACK`.
So it did after another transaction's `COMMIT`.

The same model found that the port closed during a moved stream's second transaction. Between the two, the stream has a stateless baton, which identifies no stream.
After the first move, the node therefore tracks every transaction that it forwards (the case `second_transaction`). A suspicion that a cursor's reply
hides its baton was wrong, since the node buffers the whole reply (the case `cursor`).

**Cost:** if the node does not forward the transaction's end, as behind a load balancer, its exit takes up to `--transaction-idle-timeout` longer,
within `--drain-timeout`. **Tests:** `test_moved_transactions.py`.

## Open: streams that cannot move

A stream with a setting or temporary object cannot move, so the release still waits for all of those
(`test_write_waits_for_queued_streams_with_settings`). If several keep beginning transactions, the queue is never empty, and writes wait until
`--drain-timeout` (`test_write_waits_for_pooled_streams_with_settings`). Both tests are expected failures.

The slowest autocommit write beside transactions that pause for 200 ms, with two nodes and the `reference` profile. Each range covers six
runs: 3 or 8 clients, with deferred, immediate or mixed transactions.

| Streams of the transactions | Without a fault | After SIGTERM |
|---|---|---|
| No setting | 0.6 to 2.5 s | 0.6 to 5.2 s |
| A setting, and one transaction each | 0.6 to 2.5 s | 1.3 to 7.4 s |
| A setting, and reused | 0.7 to 2.6 s | 14.0 to 15.6 s |

Without a setting, the slowest transaction of eight mixed clients took 9.8 s instead of 4.7 s, as a move restarts its wait.

Two fixes were built, and run three times each. Both fail requests that fit in the drain timeout, so neither was kept.

| Attempt | Slowest write beside three reused streams | Failure |
|---|---|---|
| The queue delays a release for only 3 s | 3.1 to 4.2 s | Queued transactions got `SQLITE_BUSY` in each run |
| A stream expires at its next transaction, if a writer waits for the release | 4.1 to 4.7 s | Streams that would have finished in time got `STREAM_EXPIRED` in each run. The first test still failed |

Routing new writes to the draining owner was not built. It changes the routing protocol, and `--drain-timeout` would then stop those writes too.

Nor was a release between two such transactions, after which the next one takes the database back. The transaction queues of the two nodes do not
order each other, so each return would make a deferred transaction on the successor stale. The first attempt's `SQLITE_BUSY` would only move there.
