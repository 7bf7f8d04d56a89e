# CPU time of a wake in a herd

## Problem

On 200 nodes, a machine with 3 virtual cores runs two nodes and a gateway of the rig, and gets 15 to 30 wakes at once. A node
took about 21 ms of CPU time for each, and the gateway 18. The cores were saturated in the herd's bursts. Between herds,
renewals of TLS connections took 0.9 cores for 5 s in every 15.

## Method

One such machine was emulated on an AMD EPYC host whose load average was 20 to 140. Half of the tenants had the schema of
`suite-uuid` (841 rows, 97 kB), and half that of `crm`, with up to 200 MB. Herds had no scans, and followed 11 to 15 s of
idleness and a drop of the caches. Every answer was checked, and none failed. The machine has no cycle counter, so profiles
use `perf record -e cpu-clock`. System calls were not counted.

The CPU time of one build varied by 25%. Two simultaneous runs of one build had a p99 of 358 and 407 ms. So shares of a
profile and counts show each gain, and no change of p99 below is significant.

## Where the time goes

Herds of 24 on 3 CPUs, before the changes. A wake made 22 requests, 228 page faults and 45 context switches.

| Activity | ms a wake | Place |
|---|---|---|
| Sending requests, of which 0.2 to 0.5 reads session tickets | 1.3 | Before each round |
| Receiving replies, with their callbacks | 1.9 | In each round |
| Closing the connections of cancelled copies | 0.3 | In each round |
| The planner's reading and filtering of the schema, with 0.2 of zstd | 0.9 | Between the rounds |
| Compiling, planning and starting round 2 | 1.1 | Between the rounds |
| Finding the computed indexes | 0.3 | Beside round 2 |
| SQLite's parse of the whole schema, once | 2.1 | Beside round 2 |
| SQLite's steps, with page decoding | 0.9 | In and after round 2 |
| Forwarding, sessions, logging, scheduling and the rest | 2.1 | |
| **Total** | **10.9** | |
| Within it: page faults and jemalloc's purges | 0.8 to 1.4 | |
| Beyond it: 2 to 4 handshakes, which replace closed connections | 2.3 each | From 300 ms |

Release 0.4.0 took 11.2 ms in an interleaved run, and no row differed by more than 0.2. So the later checks cost nothing
measurable on a cold wake.

The limit for this design is about 6 ms (estimated): 22 requests at 0.08 ms for the kernel and the cipher, 2 for SQLite's
parse, 0.6 for zstd, and 1.5 for planning and steps. Outside the kernel, OpenSSL and zstd, no function has 3%.

## Changes

### A reserve of resident heap pages

jemalloc returned free pages within 10 s, inside whichever request freed a block. A herd after idleness then faulted
them in again. `HeapReserve` turns that decay off, purges from a periodic task, and keeps 16 MiB or more resident at the
default memory limit.

| Three interleaved runs of 120 wakes | Page faults a wake | Their and the purges' share of the profile, % | Node CPU ms a wake, with handshakes | p99 ms |
|---|---|---|---|---|
| Before | 224, 225, 232 | 7.7, 7.3, 7.5 | 13.6, 12.9, 12.3 | 283, 290, 278 |
| Reserve | 49, 44, 45 | 1.5, 1.8, 1.7 | 12.3, 11.4, 11.2 | 287, 280, 271 |

It costs an idle node 18 to 31 MB: 30 to 43 MB instead of 12. The peak at 130 wakes a second stayed at 950 to 954 MB.
Herds of 4 still had 137 to 291 faults a wake, probably because their 2 MB of downloads each use the reserve up.

### Session tickets are read while a connection is idle

Three fifths of the fleet's requests in a herd after idleness were the first of their connection. Each first read that
connection's TLS tickets. In the same runs, acquiring connections fell from 1.9, 2.2 and 2.4% of the profile to 1.1, 0.9
and 0.8%. The total did not show it: 11.9, 12.3 and 10.2 ms, with a p99 of 274, 292 and 293 ms.

### Optional handshakes wait for the end of a burst

Only a saturated node postponed them, and in a surge only for two rounds. So renewals continued on a node with few wakes,
and replacements started while the slowest wakes still ran. The pool now postpones them while 8 interactive requests run,
for up to 1.5 s, unless it has lost half of its connections.

| Load; three runs each | Measure | Before | After |
|---|---|---|---|
| Herds of 4 on 3 CPUs, on a link of 13 MB/s | Handshake ms a wake in the first 200 ms | 7.6, 7.3, 10.1 | 3.4, 1.0, 1.4 |
| | p50 ms, which the link sets | 418, 403, 417 | 423, 430, 475 |
| Herds of 14 on 1 CPU | p95 ms | 319, 289, 302 | 299, 302, 291 |
| Herds of 20 on 1 CPU | Handshake ms a wake in the first 400 ms | 0.67, 0.61, 0.70 | 0.41, 0.46, 0.29 |
| | p95 ms | 376, 427, 503 | 320, 403, 420 |
| | p99 ms | 476, 476, 762 | 343, 552, 547 |
| 4 wakes a second on one node | p99 ms | 215, 214, 215 | 200, 219, 217 |

Those runs counted the connections of all classes. Bulk transfers were excluded afterwards, because continuous hydration
would make every burst a lasting load. Only a unit test covers that.

### The store's idle timeout is learned up to 30 s

The pool measured only timeouts below 15 s. It now starts at 15 s, and the same probe raises that. One idle node on
`reference`, whose timeout is 20 s, in three simultaneous pairs:

| Limit | Handshakes a second | CPU ms a second | Least open connections |
|---|---|---|---|
| 15 s | 10.9, 11.0, 11.0 | 42.6, 39.4, 41.3 | 259 |
| 30 s | 6.7, 6.8, 6.7 | 30.4, 28.4, 28.4 | 259 |

A firewall that silently drops connections after 15 to 30 s now [delays some requests](bugs/dropped-store-connections.md).

### One core at 130 wakes a second

1,600 wakes of another seed, alternating. The last two builds also have unrelated changes. No request failed.

| Build | p99 ms | CPU ms a wake |
|---|---|---|
| Before | 296, 298, 299 | 4.87, 4.91, 4.98 |
| Reserve | 304, 294, 299 | 4.59, 4.74, 4.84 |
| And tickets | 297, 298, 301 | 4.95, 5.27, 4.61 |
| And postponed handshakes | 294, 298, 298 | 4.72, 4.96, 5.18 |

The rig's CPU time varied in proportion, so this load gains nothing: a busy core has no reserve, tickets or bursts.

## Not kept

| Option | Result |
|---|---|
| A wake yields its slot between the start of round 2 and SQLite's schema parse | On 1 CPU, planning took 13.6 and 16.9 ms at the median against 11.8 and 17.8. The wakes wait for the kernel's scheduler, not for a slot |
| Huge pages and larger thread caches, with the reserve | About 0.5 ms less in one pair. The [earlier objections](cold-path-cpu.md#200-wakes-a-second-is-missed) stand |
| `ListComputedIndexes` without a map of all indexes | 60 µs of 290 on the wide schema, in a loop |
| A shortcut for spaces and punctuation in the tokenizer | No gain |
| The executing connection parses only the reachable schema | Not built. It is the only large item left: about 4 ms of a wide wake. But answers would depend on the planner's lexical analysis, and the next request would pay for the parse |

The other large item is the number of requests. Each takes about 0.15 ms on the node, and 0.3 to 0.4 in the rig.
