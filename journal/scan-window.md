# An adaptive limit for the bytes of scans

## Problem

Herds that are spread over a second, and 30,000 wakes a minute, missed 300 ms in some runs and by far in others. A log of every store
request gave the causes of the slow wakes. The runs below have four nodes that share 100 MB/s, TLS and the reference schema, with 5 CPUs of a
machine whose load average was 40 to 70. Their trace has the herd's mix, with scans of up to 582 MB. Each figure is one run, without its scans.

| Case | Wakes above 270 ms | Largest class | Others |
|---|---|---|---|
| At once | 7 of 537 | 4: a second round of 11 to 49 requests with one or two copies, after a first round of 116 to 137 ms. Two of them lacked connections | A join of 394 requests; a first round of 5 MB; one at 270 ms |
| Spread over 1 s | 34 of 399 | About half: transfers of 100 to 500 kB that took 100 to 900 ms. The slowest herd had a scan with 227 transfers | Hydration and gaps of nodes that had seen no load; 6 wide joins |
| 10 wakes a second | 50 of 409 | The same, beside 130 transfers | The same |

A link is divided among its transfers, so a scan with 130 of them left a wake under 1 MB/s. The scanning node saw no load: it had learned
100 MB/s as its own bandwidth, and only hydration was limited by that estimate. The saturated limits of 16 and 8 MiB applied for a second at a time.

## Floor

100 MB/s for 95 ms need 9.5 MB in flight. Each further MiB is one more transfer that shares the link.

## Choice

`ScanWindow` limits the bytes of large GETs, and another one those of speculative GETs. It compares each reply's transfer time with the time on an
unshared connection. It triples in a round trip while that slowdown is below 1.5, and settles at 4. It starts at the node's bandwidth-delay product, but at no more than
32 MiB, or 8 MiB on a full link. The 32 MiB keep the wide reads of applications in one round. A slowdown under a limit that sustains less than 160 MB/s reports a full link, so that the node stops hydrating.

Since that state can now last as long as a scan, the pool replaces closed connections in it, except in the first two rounds of a surge. With a longer
state and no replacement, a node had 43 to 74 of its 256 connections left.

| p99 ms; wakes above 300 ms | Before | The window alone |
|---|---|---|
| Spread over 1 s | 728; 23 | 337; 8 |
| 10 wakes a second | 644; 35 | 323; 7 |

Much of the remaining tail was hydration that nothing cancelled, because earlier herds and scans had taught the node that the congested rate was its own.
While the link is full, only optional transfers now lower that estimate, so a link that is always slow is still learned. The runs below also have the copies of the next section.

| p99 ms; wakes above 300 ms | Every transfer lowers it | Only optional ones, ever | **Only optional ones on a full link** |
|---|---|---|---|
| Spread over 1 s | 351; 8 | 290; 2 | 292; 2 |
| 10 wakes a second | 273; 1 | | 292; 3 |

On an idle link, a scan of 57 MB took 475 and 547 ms with the window, and 523 and 577 without.

## Slow connections

The first version compared each transfer with the estimated rate of a connection. Only transfers that run almost alone lower that estimate, so a store with slow
connections looked like a congested link, and the window stayed at its minimum. The comparison now uses the process's fastest transfers, if those are slower.
Cells are MB/s of a new process that reads 600 MiB in GETs of 1 MiB, on a link of 1,250 MB/s in virtual time.

| MB/s of a connection | 90 | 30 | 20 | 10 | 5 | 2 |
|---|---|---|---|---|---|---|
| Without a window | 983 | 861 | 767 | 572 | 387 | 196 |
| Compared with the estimate | 873 | 401 | 177 | 34 | 21 | 11 |
| **Compared with the fastest transfers** | 873 | 753 | 665 | 495 | 330 | 103 |

With GETs of 4 MiB and connections of 10 MB/s, the rows have 240, 30 and 87 MB/s. The cost is that a process whose every transfer was congested so far
opens its window too far: another node's read of 200 KiB then took 253 ms instead of under 200.

On the rig with 10 MB/s a connection, a node's scan of 587 MB took 15.5 s before this change and 6.0 s with it, in one simultaneous pair. An export did not change.

Whole objects without a known size, such as manifests, do not wait for the window. One object of a backup can fill it for seconds.

## Copies in a simultaneous herd

Single runs cannot tell policies apart whose p99 differs by 5 ms. So a simulation replayed the request sizes of 537 logged wakes in 400 to 1,500 herds, with a shared link,
the connection pools and the hedging rule. For the unchanged policy it gave 198, 247 and 285 ms at p50, p95 and p99, where the run had 202, 253 and 272.

| Simulated change | p50 | p99 | Above 300 ms | Requests |
|---|---|---|---|---|
| None | 198 | 285 | 0.61% | 22.0 |
| The target assumes a first round of the 45th percentile instead of the 25th | 211 | 283 | 0.50% | 18.7 |
| **And losers above 32 KiB are closed, instead of 64** | 209 | 279 | 0.46% | 18.6 |
| Losers up to 128 KiB are received | 207 | 360 | 3.9% | 25.1 |
| Two, four or five copies in round 1 | 198 | 291, 287, 293 | 0.6 to 0.8% | 22 to 24 |
| 400 connections | 197 | 278 | 0.41% | 22.5 |
| 129 connections | 200 | 367 | 3.1% | 19.0 |
| Ten times the bandwidth | 196 | 277 | 0.48% | 20.7 |

The best of 130 random policies had 275 ms. About 0.4% of the wakes are joins of 285 to 450 requests, more than a node has connections.
Merging the largest of them down to 234 requests takes 15.6 MB instead of 4.

In runs of 537 wakes, the chosen policy had 216 and 274 ms at p50 and p99, against 202 and 272. So it saves requests, and its gain at p99 is only simulated.
Preloaded, p99 was 219 ms against 202. That tail is joins of over 100 requests, and the gaps of the first three wakes of each node, which plan before the surge shows.

That difference is within the variation of a p99, which is the fifth slowest of 472 wakes. Two simultaneous pairs of preloaded herds, without scans, compared all changes of this page with an earlier 0.4.0.

| Build | p50 ms | p99 ms | Above 190 ms | Requests | PUTs | New connections | CPU ms |
|---|---|---|---|---|---|---|---|
| Earlier | 119, 116 | 203, 204 | 8, 6 | 18.5, 18.4 | 0.36, 0.35 | 0.18, 0.16 | 9.5, 9.0 |
| Now | 116, 113 | 222, 184 | 7, 4 | 19.7, 18.7 | 0.63, 0.64 | 0.40, 0.41 | 10.3, 10.1 |

All 11 wakes above 190 ms are joins of one round and 0.5 to 4 MB. In a third pair on busier CPUs, closing losers above 32 and 64 KiB gave 52 and 64 of 391 wakes above 190 ms.

## The cost of a wake

Means of the simultaneous reference herd, without scans. The floors are those of SQLite's own pages, and of one manifest and two dependent reads.

| | Now | Floor |
|---|---|---|
| Distinct bytes | 368 kB, half of them in each round | About 63 kB |
| Requests | 19.6, of which 10.6 are distinct | 3 |
| CPU time of the query's thread | 3.4 ms | 0.6 ms for SQLite |
| CPU time of the node, on `realistic` with X25519 | 10.2 ms | About 2.3 ms with decoding, the cipher and socket calls |

Over the workload's sizes, an import stores 0.639 bytes for each byte of the files, and 0.3.0 stores 0.637 for the same files.
A commit to tenants of up to 30 MB takes 95.6 ms at p50, and 96.1 on 0.3.0.

## Failures

- Opening connections during a surge's first round gained in the simulation, and lost in runs whose nodes share their CPUs with the rig. On `realistic`
  after 16 s of idle time, 32 of 210 wakes exceeded 300 ms with handshakes for waiting requests, and 45 with a refill to 256. Without either, 10 of 138 did.
- No copies for a preloaded wake on a full link raised its p50 from 120 to 151 ms, and its p99 from 202 to 256 in a run that shared its CPUs.
- Doubling the time of the full-link state whenever it recurs, up to 16 s, gave 291 ms instead of 323 in one run at 10 wakes a second. It was not kept, because a
  preload that fills its own link would pause for that long.

## Nodes that were idle for minutes

Five herds each, after 120 s without a request, before the changes above. A p99 is the second slowest of 138 wakes.

| Profile | Idle timeout | Ready connections | p50, p95, p99 ms | Above 300 ms |
|---|---|---|---|---|
| `reference` | 20 s | About 250 | 200, 260, 323 | 2 |
| `realistic` | 6 s | About 125 | 204, 308, 495 | 10 |
| `realistic` with OpenSSL's default groups, after 20 s, with the chosen copies (210 wakes) | 6 s | | 226, 272, 297 | 2 |

So the limit of 5% of a core, or $265 a month on 200 nodes, holds the pool if the store allows 20 s or if the key exchange is X25519. With P-384, which this system's OpenSSL
configuration prefers, and a timeout of 6 s, 256 connections would take about 14% of a core, or $700 a month. No policy in the simulation was under 340 ms with 129.

A node already resumes TLS sessions, but TLS 1.3 repeats the key exchange for forward secrecy. OpenSSL 3.0 has no call that returns or reorders the configured groups. A node could
only replace the list, which would override an administrator's policy, and drop the post-quantum groups of later versions.

## A throttled store

Seven herds of 30 wakes without scans, on a store that allows 200 GETs a second. Cells are each herd's slowest wake, in ms.

| Build | First herd | Later herds |
|---|---|---|
| 0.3.0 | 367 | 365 to 517 |
| With the chosen copies | 2,169 | 307 to 455, and once 1,105 |

The copies of round 1 spend the store's 200 tokens before its first refusal arrives. The remaining requests then take about 0.9 s at that rate, even without backoff.
But the copies are not the only cause. These are first herds of 30 wakes, one run each, on a busy machine.

| Variant | p50, slowest ms | Requests of the herd | Requests of the slowest wake |
|---|---|---|---|
| Unchanged, twice | 639, 2,302; 578, 2,158 | 552; 643 | 70; 83 |
| One copy in round 1 | 628, 2,276 | 972 | 296 |
| A backoff of at most 80 ms | 621, 2,822 | 723 | 142 |

The slowest wakes are joins with many small requests. With one copy, more second rounds probably choose the small gaps of a full link before any refusal.
Two of four nodes then lowered their rate in one run, to 10 and 56 requests a second. 0.3.0 sends about 7 requests for a wake, so its whole herd just fits the tokens.
A remedy probably has to merge a round's remaining ranges again after a refusal. This is not built.
A later log showed that the lowered rate caused most of that time; see [request-budget.md](request-budget.md#a-herd-on-a-limited-store).

## The requests of preload

Small sections raised a preload's requests to about 38 for each tenant of the reference mix. It now reads the essential sections from the section bundle, and checks each. That
took 577 tenants from 21,790 requests to 15,690, while other changes to the parts were also made. The other sections are in no bundle, and adding them would store them twice.

## Not built

- A cache of schemas by hash, and a split overlay. With ten times the bandwidth, the simulated p99 falls by 6 ms, which bounds their gain on the reference schema.
- Fewer bytes for the largest scan. Its `LIKE` reads all 1,457 MB of one table, which the 582 MB are at a ratio of 0.40. So 5 s need better compression.
- A signal from other nodes. In the first 300 ms of a spread herd, nodes that have seen no slow transfer still hydrate, and those wakes are about half of its remaining tail.
