# Failure detection and the slowest writes

## Problem

On 599f396, writes resumed after a pause in a median of 1.7 to 1.8 s under load, against a target of 1.5 s.
Under the [fault test](fault-test.md)'s overlapping faults, the slowest probe write took 34 to 58 s.

A temporary build logged the waits of every request above 3 s. Of the time of those above 10 s, over a third
was spent on the entry node, waiting for an owner whose failure "too few members" confirmed. Most of the rest
was spent on other nodes, whose longest wait was the same one. The logs showed why: healthy pairs of nodes
failed each other's probes too.

- Each timeout closed a connection, and each probe opened one. During a partition, a new connection stalls the
  test's proxies for about 0.1 s. That caused more timeouts, and the machine had 19,000 closed sockets.
- An outage of the store made all nodes suspect each other, which disabled fast revocation afterwards.
- An unconfirmed failure was not probed again until a check of 2.6 s had ended.
- A node that could read but not write looked like a draining one, and was asked for a release that it could not write.

## Attempts

The overlapping phase alone with seed 1, once for each build, on a virtual machine with 8 cores. The
timing of faults differs between runs, so small differences mean nothing. The changes of one row were
not measured alone.

| Build | Requests above 10; 15; 20 s | Probe write p50; p99; worst, s | Commits |
|---|---|---|---|
| Before | 1,198; 261; 44 | 2.5; 18.6; 24.0 | 67,343 |
| Probe at the first suspicion and repeatedly. No suspicion in an outage. Failed writes count as a cut. | 1,467; 415; 43 | 2.5; 22.0; 30.5 | 57,579 |
| Also: one shared probe for each peer, whose connection outlives its verdict. Periodic probes reuse connections. Requests in flight outlast a congestion. | 891; 103; 3 | 1.9; 15.6; 33.1 | 78,671 |

The first attempt was a wrong guess: more probes made the congestion worse. The last row's 33 s were six
attempts, four of which failed because their entry node had been killed.

That build hid a route while its node was being probed. Truncated replies kept probes running, so a write
returned to the queue ten times or more. A direct route now expires after 1 s instead.

The full test, once for each seed, had no violation. Seed 2 ran a9cf273 without its shorter timeouts for reads,
and seed 3 the changes up to f9e4633. The runs of a99c0a7 were on other machines. Times are in seconds.

| | a99c0a7, three seeds | Seed 2 | Seed 3 |
|---|---|---|---|
| Commits | 209,161-279,233 | 330,053 | 313,893 |
| Write after a kill; a pause: median | 1.4-1.6; 1.7-1.8 | 1.36; 1.62 | 1.27; 1.46 |
| Write; read after either: worst | 2.36; 0.50 | 1.67; 0.34 | 1.56; 0.38 |
| Overlapping faults: slowest probe write | 34.3-40.1 | 21.9 | 36.2 |
| Its p99; the slowest single attempt | | 18.7; 19.6 | 16.2; 20.0 |

Seed 3's attempt of 20 s was on an entry node that was partitioned for 7 s, paused for 7 s, and then killed.

The remaining waits are chains of faults. During seed 2's probe writes above 10 s, a mean of 3.4 of the 6 nodes
had a fault. For 63% of their time, the store was down or the client's own entry node had a fault. No limit
on a request's total time was added: after a resend it could only return `COMMIT_OUTCOME_UNKNOWN`.

No writer of a hot tenant was starved on its owner. The lock is FIFO, and the longest wait for it was 6.6 s.

## One fault

Six lightly loaded nodes behind the same proxies, the `reference` profile without TLS or preload, and tenants of
5 MB. Ten writes start at the fault, and 30 cold reads of the node's tenants follow at 50 ms intervals. Three
alternating runs of 599f396 and of a9cf273 with d7a05eb, on the same machine.

| Fault | Writes before: medians; worst, s | After | Slowest read of each run before, ms | After |
|---|---|---|---|---|
| Kill | 0.79-0.94; 1.05 | 0.90-0.95; 1.12 | 225-244 | 214-238 |
| Pause | 1.37-1.45; 1.49 | 1.25-1.32; 1.39 | 318-340 | 251-270 |
| Cut from the peers | 1.46-1.48; 1.88 | 1.29-1.78; 1.90 | 298-303 | 201-405 |
| Cut from the store | 1.21-1.27; 1.48 | 1.13-1.26; 1.44 | 371-461 | 387-522 |
| Cut from both | 1.41-1.56; 2.00 | 1.21-1.34; 1.62 | 269-1,412 | 201-278 |
| The store refuses its writes | 8.1-9.2; 12.6 | 2.3-3.0; 3.1 | 187-240 | 158-226 |

After a pause under load, the logs show suspicion at 0.07 s, confirmation at 0.52 s, the revocation at 0.57 to 0.9 s,
and the saved takeover at 1.19 to 1.40 s. A hot tenant's 40 queued writers then need one or two more
manifest writes. One of those was needless, and 16f5325 removed it: a transaction now shares the takeover in flight.

A read that a node accepts as it loses the store misses 300 ms by construction. The node cannot tell the cut
from a slow reply for at least 150 ms, and reports it after 240 ms. The next node then needs two rounds. A read
in flight on a paused node waits 240 ms too.

No lease was lost, and no owner was found unreachable, in these runs of a9cf273 over TLS, each once:

| Load | Nodes | Profile | False suspicions |
|---|---|---|---|
| 1,500 wakes at once | 6, sharing 8 cores | `reference` | 14 |
| The same | 4 with one core each | `heavy-tail` | 12 |
| The steady trace at 20 times its speed | The same | `heavy-tail` | 0 |
| 700 wakes of the steady trace | 4 | `heavy-tail` | 0 |

## Not built

| Option | Why not |
|---|---|
| A lease state that stops lease reads but that the holder can undo, so that the 500 ms overlap the probes | By calculation it gains 200 ms after a pause, and nothing in a partition. Each false suspicion would stop a loaded node's lease reads. |
| Revoke a suspected node before a manifest names it | It would revoke a node that has its lease but is still starting. |
| Request a release through the lease whenever too few members confirm | One node without peers would take every hot tenant from its owner. Only a cluster of two does it, where no other rule makes progress. |
| Fail `/health` on a node that reaches no peer | If the whole peer network fails, the load balancer has no node, although each can serve reads. |
| Abort a node that exceeds its memory limit, and quarantine its largest request | Each request's counted memory is bounded, so the excess has another cause, and a harmless request would be refused for an hour. An abort also ends every tenant's transactions, where the node now refuses its largest consumers and can recover. |

The models are unchanged. `lease.pml` already lets a contender revoke, and a holder release, at any time.

## Background work and live owners

Fault 24 was reproduced by holding a cleanup's manifest write while another node took the database. Two
more cases were of the same kind: a program's overdue cleanup took a node's database, and a node's cleanup
fenced an active extension. The cleanup's own check is deleted. `Ownership` now decides, from the
manifest on which the takeover is conditional.

Never asking would leave garbage forever on a node that owns a database, has closed it, and is no longer its placement
node. So background work sends a release request with a condition, which the owner evaluates.

## Cancelled copies

In one run, 25 operations got `CANCELLED`, "the client disconnected", although their clients were connected.
Their first copy had been cancelled after 2 s without a sender, and its reply was cached for the next copy. Such
a copy now leaves no reply, or `PARTIALLY_SAVED` after a commit. The later runs have no `CANCELLED`.
