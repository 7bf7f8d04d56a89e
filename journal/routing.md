# Routing by the recorded owner

## Problem

Requests followed each node's view of placement, but the right to write followed the manifest. A
disagreement therefore moved the database, which took seconds, instead of the request. That caused ten
faults of [fault-test.md](fault-test.md), fault 20 included, and each fix had added a timer. A stream with
a temporary table made ownership alternate 20 times in 20 s. A write on a node without the store waited 27 s.

## Decision

A request goes to the owner in the newest known manifest, and placement only selects a new owner.
[protocol.md](../src/cluster/README.md#routing) has the rules. Hand-back checks, status 307, the contender and
release locks and revocation on suspicion are gone. With the [deleted crash reports](crash-containment.md),
`src/` still has about 250 more lines without tests, and as many timeout constants: probes through other
members, relays, isolation and admin routing are new.

| Question | Options | Choice |
|---|---|---|
| The named owner has been replaced | It relays; it returns the request | It returns it. The sender forgets that manifest with no store request, and no cycle is possible. |
| The acknowledgement timeout | 50 ms; adaptive | Adaptive, since a fixed one would duplicate wakes in a herd. Not measured alone. |
| Who starts the probes | Any node that suspects; the node that would take over | The latter. They overlap its lease read, so they add at most their timeout. |
| A draining owner | Releases everything on SIGTERM; on request | On request. A release shortens the idle timeout of an open transaction to 2 s. |
| Running work during a release | Unregistered; registered at its first commit | Registered, as before. Nothing else tells it from new work. |
| A node above its memory limit | Aborts and quarantines its largest request; continues | Continues. Counted memory is already bounded for each request, so the excess has another cause, and an ordinary read would be quarantined again. |
| `100 Continue` | Deleted; kept | Kept for admin requests, which have no id, and for writes until an upgrade is finalized. |

## What failed

| Found by | Fault | Fix |
|---|---|---|
| Simulator | A copy got an earlier copy's cached `SQLITE_BUSY`, or reported its own unknown commit by statement, while another copy committed | Only settled replies are cached. A resent copy with only an unknown commit fails as a whole. |
| Session test | Its sessions failed across SIGTERM, probably because a stream that cannot move expired | A draining node's streams can request their database back. |
| Fault test, run 1 | A read followed an unknown commit of its request, which was saved later (`script_order`) | Such rows are withheld. |
| Fault test, run 1 | A write took 63 s. It waited 10 s on a node without a lease, and all nodes suspected each other, probably because each timeout opened a new connection through the slow proxy | The write leaves after 1 s. Timeouts are 5 times longer while many members are suspected. |
| Simulator | A probe used a pooled connection that had probably been dropped in an earlier partition: 2.9 s instead of 0.6 s | Probes reuse a connection for only 10 s. |
| A surviving mutant | The recovery check's partitions had no effect. With them, a write that cannot be resent waited 20 s on a node without the store | The check requires its takeover. The sender gives up after 2 s of stalled heartbeats. |

## Results

The full fault test with seed 2, once for each build, on a virtual machine with 8 cores. Times are the
seconds to the first success on hot tenants, with a load average of 20 to 30.

| | 5e73674 | Run 1 | Run 2 |
|---|---|---|---|
| Violations | 3 | 2 | 0 |
| Write after a kill; a pause: maximum | 4.76 | 1.73; 3.58 | 1.50; 1.62 |
| Read after a kill or pause: maximum | 0.62 | 0.35 | 0.37 |
| Write during overlapping faults: maximum | 45.1 | 63.1 | 26.3 |

The runs include the polled lease and request ids, so they do not show the gain of routing alone.

## Early ownership

A cold read starts the takeover when its manifest arrives, beside round 2. A request that will commit
starts none, since its commit would queue behind it. The saved takeover completes the manifest reads in
flight, and concurrent cold reads plan from one boot hint. A wake with one read costs one PUT more.

A cold lookup and then an update of that row, on 150 tenants of 12 MB at 20 a second, took a median of 284,
280 and 279 ms, against 437, 428 and 421 ms on a23bdae. The runs alternated on the same machine, with one
node, the reference profile without TLS, and neither hydration nor index preload. The builds also differ
in their transport and fetch policy.
