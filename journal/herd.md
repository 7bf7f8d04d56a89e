# A herd of wakes

## Problem

1,500 tenants wake at once on 16 nodes with two CPUs each. Point lookups must end within 400 ms at
p99, and other queries that are not scans within 750 ms. With every wake started on arrival, all
classes had the same latency: a p99 of 770 to 900 ms on an idle machine.

## Roofline

Two unhedged rounds have a p99 of about 290 ms, which leaves 110 ms for queueing.

| Resource | All wakes but scans | The 288 lookups, in proportion |
|---|---|---|
| Node CPU, 8.5 ms a wake on 32 CPUs | 360 ms | 75 ms |
| 0.6 MB a wake at 5,000 MB/s | 160 ms | 35 ms |
| The same at 1,000 MB/s | 800 ms | 170 ms |

So equal sharing cannot meet 400 ms, and serving lookups first can. At 1,000 MB/s no order meets
750 ms for the others, unless a wake downloads less.

## Choice

- `EstimateCostClass` sorts a request into lookups, moderate queries and scans by its tokens. Nothing
  else is known before round 1. Costs learned for each statement were not built: a node that has seen
  a dozen wakes knows too few statements. A wrong class changes only the order.
- `WakePacer` starts one wake for each 6 ms of each CPU. Lookups use up their interval but never
  wait, and scans wait 400 ms longer. After a second of backlog it delays nothing, so it does not
  limit throughput.
- The ninth wake of a backlog reports a burst, before any reply could show congestion. For a second,
  only last rounds of one small request are hedged, gaps are at most 64 KiB, speculation is at its
  minimum, and disk cache writes and hint rewrites wait.

## Measurements

`coldpage-bench replay HERD --nodes 16 --node-cpus 2`, on an idle virtual machine with 32 AMD EPYC
CPUs. Each row is one run, so differences under about 50 ms are noise. No run had a refusal or a wrong
answer. The variants were switches in one build, run in the order of the first eight rows.

| Variant | Lookups, p50 / p99 ms | Others | Scans | kB a wake |
|---|---|---|---|---|
| Before, first run on the machine | 641 / 899 | 639 / 912 | 728 / 1,507 | 1,287 |
| Before | 513 / 770 | 509 / 762 | 573 / 1,449 | 1,258 |
| **Chosen** | 270 / 382 | 399 / 594 | 835 / 1,624 | 882 |
| With huge pages for the heap | 273 / 402 | 412 / 634 | 857 / 1,854 | 880 |
| With 240 MB of them faulted in at start-up | 245 / 383 | 376 / 586 | 828 / 1,641 | 880 |
| The same, with the burst signal but no pacing | 403 / 644 | 430 / 653 | 540 / 1,608 | 877 |
| Chosen, with jemalloc and huge pages | 287 / 498 | 499 / 863 | 897 / 2,022 | 878 |
| Heap faulted in, and an interval of 9 ms | 252 / 352 | 424 / 695 | 922 / 1,712 | 879 |
| Huge pages again, under `perf record` | 260 / 415 | 402 / 612 | 848 / 1,667 | 880 |
| Chosen, without scans | 262 / 373 | 381 / 558 | | 607 |
| Chosen, `--shared-mb-per-s 1000` | 296 / 732 | 599 / 949 | 962 / 1,653 | 810 |
| The same, without scans | 305 / 717 | 599 / 895 | | 531 |

Pacing alone takes the lookups' p99 from 644 to 383 ms. The burst signal alone saves 30% of the bytes;
its parts were not measured separately. The margin to 400 ms is within the noise.

Wrong guess: that page faults were the main cost, as a profile on a busy machine suggested. Neither
huge pages nor a heap faulted in beforehand changed the p99, so neither was kept.

Not tried: a boot hint without the join index for lookups. That is where the bytes are at 1,000 MB/s.

## A later regression

Three runs each on the idle machine. The later builds also have the changes of
[admission-control.md](admission-control.md#isolation), and others to hedging, frames and the prefetcher.

| Build | Lookups, p99 ms | Others | Lookups without scans |
|---|---|---|---|
| 4950925 | 380, 388, 388 | 591 to 627 | |
| Later, at 6 ms | 439, 388, 459 | 623 to 658 | 420, 501, 400 |
| The same at 1,000 MB/s | 706, 841, 767 | 930 to 946 | 762, 786, 801 |
| **Later, at 7.5 ms** | 422, 433, 407 | 652 to 692 | 428, 389, 362 |

The median of the lookups stayed at 255 to 270 ms, and the p99 is the third slowest of 288. The cause
was not found. The gain of the longer interval is within the noise.

A later comparison on a shared machine, alternating, gave these p99 in ms for lookups by email and by id:

| Build | By email | By id |
|---|---|---|
| Current | 433, 387, 439, 381 | 379, 347, 405, 362 |
| With the earlier CPU scheduler and 6 ms | 447, 390, 456 | 381, 404, 373 |
| Without the price cap and the extended budget of [hedging.md](hedging.md) | 398, 386, 363 | 355, 347, 328 |

So the scheduler is not the cause, and the hedging of wide rounds probably costs 20 to 30 ms, although
the ranges overlap. It stays, because it takes the steady p99 of 2 GB tenants below 300 ms.

## Over TLS, without keywords

[One controller](admission-control.md#one-controller) replaced the pacer and the token classes. The runs
below have 281 wakes on 3 nodes of 2 CPUs, which is the same share for each node, on a virtual machine with
8 cores. The rig takes up to 30% of the nodes' CPUs. The lookups' p99 is the slowest of 56, and varies by
hundreds of milliseconds with the statements that a node happens to know.

| Variant | Earlier wakes on a node | Lookups, p99 ms | Others, p99 ms | Requests |
|---|---|---|---|---|
| a23bdae | 67 | 520, 429 | 832, 798 | 9.9 |
| Paced at the expected cost | 67 | 481, 587, 445 | 871, 947, 956 | 10.1 |
| At 60%, 30% and 0% of it | 67 | 558 and 801; 886; 758 | 815 and 880; 880; 827 | 10.1 |
| a23bdae | 13 | 467, 504, 578 | 855, 869, 882 | 9.8 |
| Paced, with the new HTTP client, and optional work dropped | 13 | 735, 834 | 829, 938 | 9.0 |
| And 0.4 ms more for each request under saturation | 13 | 735, 623, 666, 587 | 769, 808, 757, 654 | 6.6 |
| 1 ms instead, at 30% more bytes | 13 | 764, 713 | 837, 886 | 5.8 |
| 0.4 ms, ordered by the cost of planned ranges | 13 | 621, 628, 778 | 769, 803, 923 | 6.7 |
| **And unknown statements at 6 ms, behind known lookups** | 13 | 487, 641 | 806, 799 | 7.2 |

The code has 5 ms, because 6 ms left the simulated herd no margin. With 70% lookups and a second request of
each tenant, a23bdae had 1,168 and 1,269 ms, and the last row with the second idea below 735 and 785.

Two ideas gained nothing beyond the noise in three runs each, and were not kept: starting no wake while
requests wait for a connection, and holding those requests in the fair queue so that small rounds go first.

The targets of 450 and 650 ms are missed here. In the first 300 ms, handshakes with P-384 take about 30% of
the nodes' CPU time. And after 13 wakes a node may know only three of the eight statements, so it cannot tell
most lookups from joins before round 1. Costs in the fleet's statement table would solve that; not built.

## Connections before the herd, and shared step counts

A profile of 375 wakes on 4 nodes of 2 CPUs (a virtual machine with 8 cores, which the rig shares) divided the
4,900 ms of CPU time in the first 620 ms as follows: queries 1,700, transfers 950, the nodes' handshakes 390, the
rig 1,250, and idle 600. A handshake took about 6 ms of a node's CPU time. Pools had 85 to 138 connections when the
herd arrived, and it needs about 250. Hydration had also made the learned order wrong: a hydrated wake plans
few ranges, so scans started before lookups by email.

The system's OpenSSL configuration puts P-384 first, whereas OpenSSL's default is X25519. Setting the group would
therefore change only systems whose administrator chose otherwise, so Coldpage still does not.

| Change, each with those above it | Lookups, p99 ms | Others | New connections a wake |
|---|---|---|---|
| 599f396 | 827 | 998 | 1.3 |
| Wakes start in the order of their bytecode steps, which the fleet's statement table holds | 553, 510 | 1,019, 859 | 1.4 |
| A saturated pool tolerates a queue of half its size | 483, 484 | 712, 905 | 0.3 |
| **The pool grows to what requests of all classes keep open in 15 s** | 359, 363, 399 | 662, 638, 647 | 0.0 |

The last row's runs also touched 2 GiB of memory just before the herd. On that machine, the first touch of a page
took from 5 to 22% of the herd's CPU time, and hid other differences. The row before it had 467 and 872 ms
with that method, in one profiled run. The runs on 32 cores below do not use it. The connector's pause is deleted.
In the last row the nodes' handshakes took 25 ms of the 4,900, so the rig's accepts and handshakes do not limit
the herd. Its transfers still take 18% of the CPUs.

| Not kept | Result |
|---|---|
| `TCP_CORK` around the rig's TLS records | The last row has it. Without: 374, 365, 390 and 604, 616, 629 |
| A prior cost of 4 ms instead of 5 | 384, 377, 385 and 715, 622, 586 |
| No handshake share in a request's price | 25% fewer bytes and 30% more requests, for 386, 416, 369 and 629, 650, 603. Under SlowDown, 177 answers a second instead of about 220 |
| That share only for requests beyond the idle connections | On 16 nodes 487, 567, 540 and 664, 708, 697, against 518, 517, 478 and 710, 672, 671. At 130 wakes a second on one core, 514 and 355 ms against 398 and 362. It helps preloaded nodes; see below |
| The same, and expensive wakes and scans also wait for an idle CPU | On 16 nodes 446, 557, 468 and 643, 697, 687 |
| The same, and jemalloc never returns pages by itself | 626, 453, 528 and 768, 677, 749 |

On 16 nodes and 32 cores, over TLS, with seed 8, alternating. No request failed or had a wrong answer.

| Mix | Lookups, 599f396 | Lookups, de117d9 | Others, 599f396 | Others, de117d9 |
|---|---|---|---|---|
| Reference | 674, 616, 680 | 517, 492, 445 | 940, 889, 982 | 698, 686, 659 |
| 70% lookups, and a second request after 500 ms | 892, 666, 645 | 485, 473, 463 | 1,252, 1,033, 1,094 | 599, 940, 565 |
| Equal shares of all but scans; not tuned on | 843, 728, 846 | 457, 528, 439 | 886, 842, 965 | 609, 638, 563 |

Most runs miss 450 ms, and the reference misses 650. With seed 6, 78a7234 had 430, 561, 446 and 613, 635, 737. In
the profile of 4 nodes, the CPUs are now about 90% busy from 200 to 450 ms, with queries, transfers and the rig. A
node that has been idle has a smaller pool, and is slower than these.

For a large fleet, 90 wakes on 12 nodes at 300 MB/s have the shares of 1,500 on 200 at 5,000. Non-scans took 430 and
424 ms at most when cold, and 273 and 278 when preloaded. With the handshake share only beyond the idle connections,
they took 420, 411, 204 and 220.

Hydration in spread herds, with de117d9 on 4 nodes of a busy host, alternating. Cells are p99 ms.

| Spread | Lookups | With `--no-hydration` | Scans | With `--no-hydration` |
|---|---|---|---|---|
| 0 s | 559, 496, 329 | 535, 478, 355 | 1,249, 1,071, 859 | 1,046, 1,017, 808 |
| 1 s | 545, 443, 487 | 531, 531, 292 | 755, 848, 822 | 871, 794, 662 |
| 5 s | 596, 286, 291 | 267, 233, 228 | 1,384, 576, 1,105 | 516, 491, 450 |

Over 5 s, hydration costs more than 10%. It starts and is cancelled repeatedly, and a wake opens 0.9 connections
instead of 0.4. One earlier pair on a quieter host, with touched memory and the threshold of 67 ms, had 276 against 265
and 466 against 421.
