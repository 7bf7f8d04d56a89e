# What each mechanism gains, and the runs behind the benchmarks

## Problem

The `baseline` commit already has the join index, the boot hint and hedging, so the ratio to it says
little about any of them. Each is therefore switched off alone, with everything else at its default.

## Each mechanism alone

`tools/cold_suite/cold_suite.py` on 3,000 wakes of `steady`, seed 2, 8 nodes, commit 4950925, on an idle
virtual machine with 32 AMD EPYC cores. Five or six variants ran at once, each with its own store.

| Mechanism | Switch | p50 / p99 ms without it | With it | Cost |
|---|---|---|---|---|
| Plan-driven prefetch | `--prefetch off`, 1,000 wakes | 899 / 9,722 | 168 / 251 | None: 19 requests against 89 |
| Join index | `--no-join-index` | 201 / 396 | 167 / 252 | Stored bytes; a wake downloads half as much |
| Fleet-wide state | `--no-fleet-state` | 172 / 341 | 167 / 252 | Polling |
| Hedging | `--max-copies 1` | 229 / 307 | 167 / 252 | 10.4 requests a wake |
| Hedging, `heavy-tail` | The same | 229 / 952 | 165 / 264 | 11 requests a wake |
| Learning, for a repeated query | `--no-learning` | 168 / 253 | 89 / 146 | One PUT of 327 kB at the first wake |
| Disk cache, for a repeated query | Dropped, no learning | 168 / 253 | 76 / 143 | Local disk |

- In the demo, the feed join on 30 MB takes 177 ms in 2 rounds, against 7,263 ms in 78 rounds with one
  page for each request.
- With the disk cache warm and a different query, p50 is 105 ms and p99 251 ms. 12% of those wakes take
  two rounds, all on tenants of 80 MB or more; up to 30 MB the p99 is 150 ms.
- Fleet-wide state matters only from 80 MB, where the join index sections are separate objects.
- A download of the whole file matches the latency up to 200 MB, at 17 to 19 times the bytes.

## Runs of commit 995c723

The same kind of machine and seed 2. 60 GB of memory were touched once before the first run. The first
six runs alternated, each alone and each with its own commit's `coldpage-bench` and a new store. No run
had a wrong answer, an error or a refusal.

| Run | p50 | p99 | Max | CPU p99 | Requests | kB down | kB up | New connections | Node CPU ms |
|---|---|---|---|---|---|---|---|---|---|
| `baseline` | 169 | 259 | 321 | 20.2 | 17.9 | 776 | 328 | 5.2 | 15.2 |
| `default` | 167 | 253 | 279 | 11.0 | 18.9 | 898 | 322 | 7.1 | 16.2 |
| `baseline` | 170 | 259 | 304 | 18.5 | 18.0 | 774 | 328 | 5.2 | 14.7 |
| `default` | 168 | 253 | 286 | 11.4 | 19.0 | 898 | 322 | 7.3 | 16.2 |
| `baseline` | 170 | 258 | 291 | 17.9 | 18.0 | 774 | 328 | 5.2 | 14.2 |
| `default` | 168 | 252 | 291 | 11.5 | 18.8 | 897 | 322 | 7.0 | 16.6 |
| 2 GB only, 1,000 wakes | 223 | 284 | 300 | 18.6 | 105.9 | 6,530 | 187 | 25.2 | 48.0 |
| The same, `baseline`, 600 wakes | 274 | 332 | 364 | 30.4 | 42.0 | 6,244 | 195 | 1.9 | 35.1 |
| `repeat` (this and the next six at once) | 88 | 144 | 244 | 6.6 | 7.7 | 437 | 0 | 4.9 | 8.7 |
| `disk-cache` | 75 | 140 | 151 | 8.8 | 3.7 | 1 | 0 | 2.4 | 7.1 |
| Disk cache, another query | 103 | 246 | 295 | 15.6 | 16.5 | 708 | 304 | 6.4 | 14.5 |
| `tls` | 169 | 251 | 284 | 10.5 | 18.9 | 2,372 | 322 | 4.4 | 39.8 |
| `correlated` | 210 | 302 | 324 | 9.7 | 8.5 | 882 | 322 | 4.9 | 11.9 |
| `heavy-tail` | 165 | 248 | 292 | 10.7 | 19.6 | 899 | 322 | 7.3 | 14.9 |
| `copies-1` | 227 | 306 | 319 | 10.4 | 8.3 | 881 | 322 | 4.8 | 12.1 |

So the overall p99 is 2% below the baseline's, for 5% more requests and 10% more bytes and node CPU.
The gains are elsewhere: 14% at p99 on 2 GB tenants, for 2.5 times their requests, and the herd. Seed 2
is not wholly unseen: changes to hedging were also confirmed on it.

On seed 1 and 8 cores of a busy machine, five and then three at once:

| Run | p50 | p99 | Max | CPU p99 | Requests | kB down |
|---|---|---|---|---|---|---|
| `default` | 167 | 257 | 317 | 18.3 | 18.4 | 870 |
| `budget-14` | 178 | 254 | 284 | 17.3 | 17.0 | 867 |
| `budget-10` | 188 | 283 | 315 | 16.9 | 14.6 | 859 |
| `copies-2` | 185 | 278 | 304 | 16.7 | 14.3 | 862 |
| `copies-1` | 228 | 311 | 374 | 17.3 | 8.1 | 852 |
| `floats` | 165 | 254 | 283 | 12.0 | 18.4 | 868 |
| `no-fleet-state` | 170 | 329 | 441 | 19.1 | 18.0 | 969 |
| `no-join-index` | 201 | 392 | 551 | 29.3 | 17.4 | 1,772 |

| Herd, p99 ms of each run | Lookups | Others | Scans |
|---|---|---|---|
| `baseline` | 831 | 860 | 2,075 |
| 5,000 MB/s | 354, 368, 369 | 684, 658, 638 | 2,748, 2,142, 2,501 |
| Without scans | 379, 355, 365 | 612, 632, 641 | |
| 1,000 MB/s | 575, 550 | 934, 942 | 2,391, 2,319 |
| Without scans | 555, 625 | 888, 898 | |

These runs shared one store directory, so the fleet-wide state knew the statements of earlier runs. Their
trace has 268 lookups. The series in [herd.md](herd.md#a-later-regression), with 288, missed 400 ms.

| Measure | Runs |
|---|---|
| Warm reads a second per core, alternating | 17,472, 15,835, 15,011; `baseline` 12,895, 10,800, 9,910 |
| The same shortly before, on another machine | 12,900 to 15,600; with all processes on 8 cores 17,500, 17,100, 14,000 |
| Hot tenant, commits a second | 1,089 at 30 MB; 834 at 2 GB |
| Import of 2 GB | 6.62, 6.69, 6.21 s; 435, 455, 437 MB |
| Export | 4.65, 4.60, 4.66 s; 218, 244, 234 MB |
| Cold scan of the notes at 2 GB | 7,421 ms, of which its thread computed for 7,095 |
| 10,000 commits of 4,000 sessions, seed 1, busy machine | 99 / 153 ms at both sizes; 1.10 PUTs and 39.3 kB at 5 MB, 1.12 and 57.9 kB at 2 GB |

Overload and isolation ([admission-control.md](admission-control.md)) and aged tenants
([partial-knowledge.md](partial-knowledge.md)) were not repeated on this commit. `baseline` was not run
on commits, overload or the bulk paths.

## Runs of commit 4950925

No run had a wrong answer, an error or a refusal. Requests and kB are the rig's totals for each wake.
The first five rows were the first work of a new machine, and paid for untouched memory.

| Variant | p50 | p99 | Max | CPU p99 | Requests | kB down | kB up | New connections | Node CPU ms |
|---|---|---|---|---|---|---|---|---|---|
| `default`, first run | 168 | 262 | 377 | 20.2 | 18.7 | 920 | 327 | 6.3 | 18.8 |
| `budget-14`, first run | 176 | 259 | 335 | 19.8 | 17.4 | 917 | 327 | 5.8 | 18.6 |
| `budget-10`, first run | 188 | 267 | 337 | 19.7 | 14.7 | 900 | 327 | 4.8 | 18.0 |
| `copies-2`, first run | 186 | 285 | 326 | 20.5 | 14.4 | 904 | 327 | 4.7 | 18.0 |
| `copies-1`, first run | 228 | 311 | 330 | 18.2 | 8.1 | 892 | 327 | 2.9 | 16.4 |
| `default` | 167 | 252 | 294 | 11.0 | 18.5 | 909 | 327 | 6.2 | 13.1 |
| `budget-14` | 174 | 255 | 313 | 11.1 | 17.5 | 907 | 327 | 5.9 | 12.9 |
| `budget-10` | 186 | 265 | 313 | 10.7 | 14.6 | 899 | 327 | 4.8 | 12.2 |
| `copies-2` | 185 | 279 | 306 | 10.9 | 14.4 | 902 | 327 | 4.6 | 12.2 |
| `copies-1` | 229 | 307 | 317 | 10.6 | 8.1 | 892 | 327 | 2.9 | 10.9 |
| `correlated` | 213 | 307 | 331 | 14.2 | 8.3 | 890 | 327 | 3.3 | 12.7 |
| `floats` | 169 | 257 | 331 | 14.4 | 18.5 | 911 | 327 | 6.3 | 15.1 |
| `heavy-tail` | 165 | 264 | 343 | 14.7 | 19.3 | 912 | 327 | 6.6 | 15.3 |
| `no-fleet-state` | 172 | 341 | 464 | 21.8 | 18.6 | 1,034 | 327 | 6.3 | 16.3 |
| `no-join-index` | 201 | 396 | 514 | 26.1 | 17.5 | 1,830 | 328 | 5.2 | 22.2 |
| `no-learning` | 166 | 256 | 289 | 14.9 | 17.7 | 910 | 0 | 6.3 | 13.7 |
| `disk-cache` | 76 | 143 | 150 | 8.5 | 3.5 | 2 | 0 | 1.4 | 6.3 |
| `repeat` | 89 | 146 | 234 | 6.7 | 7.4 | 440 | 0 | 3.5 | 7.3 |
| `repeat`, no learning | 168 | 253 | 292 | 10.1 | 17.4 | 909 | 0 | 6.3 | 11.6 |
| The same, `heavy-tail`, one copy | 229 | 952 | 1,677 | 9.5 | 7.1 | 892 | 0 | 3.0 | 9.6 |
| `tls`, after 33 idle seconds | 169 | 326 | 733 | 10.7 | 18.7 | 1,886 | 327 | 2.0 | 25.4 |
| `default`, 1,000 wakes | 168 | 251 | 276 | 10.8 | 18.8 | 933 | 330 | 6.6 | 12.3 |
| `no-prefetch`, 1,000 wakes | 899 | 9,722 | 27,913 | 25.8 | 89.0 | 554 | 258 | 5.4 | 34.4 |
| 2 GB only, 1,000 wakes | 225 | 317 | 322 | 15.8 | 68.7 | 6,447 | 195 | 14.8 | 35.1 |

Both baselines, on 300 of the first 1,000 wakes, as p50 / p99 ms:

| Tenants | Queries | One page per request | Whole download | Its MB | Coldpage, all 1,000 wakes |
|---|---|---|---|---|---|
| 5 MB | 71 | 1,644 / 22,954 | 137 / 168 | 1.8 | 154 / 234 |
| 12 MB | 78 | 2,032 / 8,186 | 155 / 172 | 4.3 | 156 / 255 |
| 30 MB | 74 | 2,109 / 22,986 | 157 / 166 | 10.9 | 171 / 244 |
| 80 MB | 44 | 1,944 / 17,803 | 165 / 170 | 29.5 | 189 / 254 |
| 200 MB | 22 | 1,385 / 18,870 | 168 / 183 | 73.3 | 195 / 276 |
| 600 MB | 10 | 1,839 / 16,031 | 286 / 297 | 220 | 200 / 248 |
| 2 GB | 1 | 18,448 | 761 | 738 | 218 / 273 |

| Herd, p50 / p99 ms | Lookups | Others | Scans |
|---|---|---|---|
| 5,000 MB/s | 246 / 366 | 394 / 600 | 766 / 2,096 |
| Without scans | 247 / 356 | 385 / 626 | |
| 1,000 MB/s | 284 / 669 | 590 / 954 | 866 / 2,319 |
| Without scans | 284 / 656 | 574 / 883 | |

Warm reads reached 11,229 a second per core. On a shared machine, with seed 1: 10,000 commits took
98 / 152 ms, with 1.10 PUTs and 39.8 kB each at 5 MB and 1.12 PUTs and 59.2 kB at 2 GB. An import of
2 GB took 7.07, 6.90 and 7.48 s, and an export 4.88, 4.70 and 4.62 s.

## The new transport, admission and hydration together

Commit c19bf21 against a23bdae, over TLS on the reference profile, on 32 idle AMD EPYC cores. Seed 6,
three alternating runs, and no wrong answer, error or refusal. The first three loads ran at once, on 14,
14 and 4 separate cores; the herd ran alone.

| Load | Build | p50 ms | p99 ms | Requests | MB | New connections | CPU ms |
|---|---|---|---|---|---|---|---|
| `steady`, 600 wakes on 8 nodes | a23bdae | 162, 169, 163 | 260, 256, 247 | 16.4 to 16.9 | 2.3 | 5.4 to 5.5 | 43, 45, 42 |
| | c19bf21 | 149, 142, 138 | 241, 240, 243 | 27.1 to 29.7 | 15.6 to 19.3 | 0.5 to 0.8 | 39, 35, 39 |
| The same without hydration | a23bdae | 167, 166, 164 | 265, 256, 258 | 16.5 to 17.1 | 2.3 | 5.1 to 5.6 | 43, 45, 40 |
| | c19bf21 | 182, 182, 182 | 245, 255, 252 | 17.1 to 18.0 | 2.1 | 0.2 to 0.5 | 18, 15, 16 |
| 130 wakes a second on one core, up to 200 MB | a23bdae | 241, 239, 239 | 346, 353, 344 | 8.1 | 0.6 | 0.08 | 6.6, 6.8, 6.6 |
| | c19bf21 | 202, 191, 204 | 942, 286, 547 | 9.8 to 10.2 | 1.6 to 1.7 | 0.04 to 0.06 | 5.9, 5.2, 6.4 |
| A herd on 16 nodes of 2 CPUs | a23bdae | 666, 730, 735 | 1,430, 1,423, 1,532 | 9.4 to 9.7 | 1.1 to 1.2 | 1.1 | 23, 22, 24 |
| | c19bf21 | 540, 547, 547 | 960, 920, 956 | 6.7 | 1.3 | 1.7 to 1.8 | 21, 21, 22 |

In the herd, the p99 of `point_id` fell from 1,027, 1,076 and 1,098 ms to 719, 609 and 637, and that of
`point_email` from 1,117, 1,111 and 1,149 to 839, 662 and 694.

The median without hydration is 16 ms higher. That matches the [hedging ablations](hedging.md#ablations):
duplicates no longer count for the mean time, so round 2 of an early query has fewer. It was left so.

### Profile

On a virtual machine with 8 slower cores, with seed 3 and tenants of up to 200 MB. In each cell of
the first two rows, a fourth run with `perf` is in brackets.

| p99 ms | a23bdae | c19bf21 | Without hydration |
|---|---|---|---|
| 100 wakes a second on one core | 1,329, 10 refusals, 1,407 (1,161) | 983, 412, 857 (852) | 257, 272, 308 |
| A herd of 280 on 3 nodes of 2 CPUs | 1,028, 974, 1,040 (1,035) | 709, 781, 774 (915) | 741, 675, 726 |
| `steady`, 250 wakes on 4 nodes, simultaneous | 291, 296, 259, 310 | 251, alone with `perf` | 244, 238, 246, 250 |

On `steady` with hydration, transfer threads took 63% of the CPU time, and handshakes 20% after a
warm-up of only 15 wakes a node. Page faults took 16%. X25519 was not tried: setting a group list would
replace the system's list, which may exclude that group.

### Duplicates on a full CPU

Wrong guess: that hydration ran at 100 wakes a second. The bytes were about equal with and without it;
why those runs took 1 to 3 ms more CPU time a wake is unknown. The samples showed that wakes still sent
10 to 13 requests while they took over 400 ms. The backlog was evidently in the transfer thread, which
holds no slot, so the node counted as busy for another second. It is now saturated once the running
wakes have reserved 170 ms of each CPU.

100 wakes a second on one core of that machine, with two nodes measured at once. One result was lost to
a shared output file.

| Variant | p50 ms | p99 ms | Requests | CPU ms |
|---|---|---|---|---|
| Before | 303, 267, 316, 223 | 906, 799, 948, 588 | 8.8 to 9.8 | 9.2 to 9.9 |
| A busy node's spare fraction is 0.25 instead of 0.67 | 239, 246, 223 | 573, 991, 607 | 8.0 to 8.9 | 9.0 to 9.4 |
| It is 0.4, and saturation starts at 170 ms | 234, 241, 242, 231 | 350, 359, 358, 341 | 5.9 to 6.7 | 8.5 to 8.8 |
| Saturation starts at 130 ms | 229, 241, 237, 234 | 324, 362, 338, 365 | 5.5 to 5.9 | 7.9 to 8.5 |

The threshold alone, as p99 ms. The runs of a row alternated, except those at 220 ms, which came last.

| Wakes a second | None | 130 ms | **170 ms** | 220 ms |
|---|---|---|---|---|
| 60 | 263, 265, 255 | | 303, 290, 292 | 254, 305, 287 |
| 80 | 275, 450, 329 | 315, 327, 327 | 312, 302, 298 | |
| 100 | 1,065, 510, 635 | | 385, 344, 403 | 388, 415, 556 |
| 110 | 1,045, 654, 827 | 352, 483, 329 | 431, 349, 393 | |
| The herd of 280 | 900, 790, 860 | 858, 751, 962 | | |

It is a trade-off: at 60 wakes a second, 60% of that core, p99 is about 30 ms higher, because each
crossing ends duplicates for a whole second. Two rounds without duplicates take over 300 ms at p99, so
the threshold limits the backlog but adds no capacity under 300 ms. All runs used one trace, and those on
32 cores were not repeated.

## Runs of commit a99c0a7

Against a23bdae ("old"), alternating, over TLS, with traces of the new seed 7.
[benchmarks.md](../docs/benchmarks.md) has the commands. Cells list the runs in order, and times are in ms.
No answer was wrong and no request failed. Only the old build's capacity runs had refusals: 0, 81 and 4.

On a virtual machine with 32 AMD EPYC cores, two cases ran at once on 16 cores each: cold beside
`--no-hydration`, then preloaded beside capacity. The herd ran alone. The old build has neither option, so it
ran cold twice, and capacity alone. The virtual CPUs waited for the host for 5, 44 and 85 s in the old runs,
and 6, 49 and 53 s in the new ones, which probably explains the herd's spread.

| Case | p50 | p75 | p99 | Requests | MB | CPU |
|---|---|---|---|---|---|---|
| Old | 162, 163, 167 | 192, 192, 193 | 244, 247, 260 | 16.0, 16.3, 16.6 | 2.6 | 38.9, 37.8, 43.9 |
| Old, on the other 16 cores | 165, 162, 164 | 193, 190, 193 | 252, 246, 252 | 16.2, 16.4, 16.4 | 2.6 | 38.0, 38.3, 45.5 |
| Cold | 142, 143, 141 | 165, 167, 167 | 245, 247, 248 | 27.1 | 17.8, 17.8, 17.7 | 33.5, 35.5, 35.6 |
| `--no-hydration` | 185, 184, 183 | 205, 204, 203 | 250, 253, 249 | 15.8, 15.8, 16.1 | 2.3 | 15.7, 16.2, 16.3 |
| Preloaded | 92, 93, 91 | 108, 111, 109 | 142, 144, 145 | 22.4, 22.5, 22.7 | 17.5, 17.3, 17.4 | 31.8, 33.5, 31.4 |
| Capacity, old | 266, 246, 316 | 357, 299, 810 | 817, 1664, 1221 | 8.8, 8.6, 8.5 | 1.0, 1.0, 0.9 | 7.1, 6.8, 8.5 |
| Capacity | 224, 222, 224 | 259, 258, 259 | 320, 327, 325 | 5.9, 6.4, 6.0 | 0.9, 1.0, 0.9 | 5.5, 5.5, 5.3 |
| Herd, old | 643, 939, 926 | 816, 1167, 1196 | 1421, 1671, 1711 | 10.0, 11.6, 12.3 | 1.8 | 26.4, 31.6, 32.0 |
| Herd | 505, 635, 788 | 623, 773, 921 | 950, 1173, 1333 | 7.4, 7.3, 7.3 | 1.7, 1.8, 1.9 | 25.1, 28.2, 30.7 |

| Herd, p99 | Lookups | Other queries | Scans |
|---|---|---|---|
| Old | 843, 1376, 1452 | 1359, 1616, 1621 | 2457, 3097, 5703 |
| New | 707, 890, 1170 | 929, 1107, 1282 | 3798, 3036, 3539 |

| p99 by size | Old | Cold | `--no-hydration` | Preloaded |
|---|---|---|---|---|
| Up to 30 MB | 238, 233, 246 | 173, 173, 175 | 236, 236, 242 | 138, 142, 138 |
| 5 MB | 232, 228, 236 | 171, 172, 175 | 235, 249, 244 | 136, 143, 138 |
| 12 MB | 238, 230, 259 | 174, 174, 176 | 236, 229, 236 | 139, 136, 138 |
| 30 MB | 244, 243, 246 | 179, 173, 176 | 238, 246, 250 | 139, 145, 137 |
| 80 MB | 243, 252, 270 | 251, 247, 271 | 257, 247, 249 | 140, 148, 145 |
| 200 MB | 263, 248, 280 | 258, 259, 256 | 265, 278, 259 | 158, 170, 156 |
| 600 MB | 279, 261, 278 | 257, 265, 251 | 258, 264, 270 | 144, 134, 162 |
| 2 GB | 274, 275, 278 | 281, 267, 288 | 269, 282, 271 | 159, 144, 145 |

Each of the following workloads had its own virtual machine with 8 cores.

| Case | p50 | p99 | Requests | MB downloaded | CPU |
|---|---|---|---|---|---|
| `correlated`, old | 208, 211, 211 | 299, 304, 300 | 8.2, 8.1, 8.2 | 0.9, 0.9, 0.8 | 43, 45, 44 |
| Cold | 152, 148, 146 | 304, 302, 294 | 18.7, 19.6, 19.8 | 15.6, 17.5, 17.3 | 48, 42, 35 |
| Preloaded | 128, 126, 127 | 172, 166, 164 | 13.3, 13.1, 14.8 | 15.2, 16.4, 17.3 | 45, 37, 36 |
| Applications, old | 163, 162, 165 | 384, 397, 407 | 19.0, 19.0, 19.2 | 5.1 | 85, 84, 90 |
| Cold | 152, 147, 152 | 396, 398, 395 | 30.4, 31.7, 30.9 | 32.1, 32.7, 31.6 | 110, 108, 105 |
| Preloaded | 95, 95, 97 | 273, 291, 297 | 30.3, 29.8, 29.0 | 33.6, 33.3, 32.3 | 105, 101, 107 |

| CRM pages | 30 MB median | 30 MB p90 | 300 MB median | 300 MB p90 | Requests | CPU |
|---|---|---|---|---|---|---|
| Old | 1266, 1317, 1359 | 2652, 2414, 2447 | 1612, 1526, 1682 | 5224, 5291, 5364 | 118.5, 114.2, 117.2 | 747, 741, 771 |
| Cold | 419, 374, 356 | 533, 701, 484 | 702, 786, 692 | 1634, 1780, 1792 | 45.5, 44.3, 46.1 | 525, 493, 509 |
| Preloaded | 338, 348, 336 | 635, 547, 482 | 845, 689, 615 | 1717, 1642, 1597 | 40.4, 38.7, 37.5 | 540, 516, 503 |

The cold p99 over all sizes did not move: tenants above 32 MiB still take two rounds. Without hydration,
the p50 is 20 ms higher than the old build's; the cause was not investigated. Preload's gain on pages at
300 MB is within the noise.

## Runs of commits ee1d0e2 and e655cd2

Over TLS, with seed 23, on which nothing was tuned. For the applications, the seed changes only the sample and
the order of the statements. [benchmarks.md](../docs/benchmarks.md) has the commands. Each build used its own
`coldpage-bench` and the newest `coldpage-store`. Each run started from a copy of a new import, and memory was
touched once before a series. Cells list the runs in order, and times are in ms. No answer was wrong and no
request had an error; refusals are listed.

### On 32 cores

Each case had 7 cores, or 4 for capacity and warm reads, and up to five cases ran at once. A herd ran alone. The
older builds ran together, alternating with the new one. In the second series, the virtual CPUs waited for the
host for 11, 3 and 164 s with the older builds and at most 2 s with the new one, which favors the new one. That
may explain a23bdae's cold p99, although fd1fa6e ran beside it unharmed.

| First series | p50 | p99 | Requests | MB down | CPU |
|---|---|---|---|---|---|
| Applications, ee1d0e2 | 131, 129, 132 | 352, 350, 347 | 44 | 54 | 102, 99, 103 |
| Preloaded | 94, 92, 96 | 244, 253, 253 | 40 | 55 | 97, 94, 101 |
| a23bdae | 154, 157, 156 | 364, 363, 355 | 18 | 4.8 | 55, 62, 56 |
| fd1fa6e | 165, 169, 173 | 2521, 2601, 2402 | 27 | 5.7 | 66, 73, 68 |
| `baseline` | 163, 167, 166 | 2579, 2484, 2514 | 27 | 4.7 | 66, 72, 67 |
| 130 wakes a second, ee1d0e2 | 221, 217, 222 | 310, 310, 325 | 6.7 | 0.9 | 5.2, 5.2, 5.1 |
| a23bdae | 264, 264, 242 | 623, 784, 396 | 8.8 | 0.7 | 7.0, 7.6, 6.8 |
| fd1fa6e | 241, 265, 243 | 409, 573, 419 | 9.2 | 0.6 | 6.6, 7.0, 6.7 |
| `baseline`; 31, 0 and 53 refusals | 286, 289, 546 | 1295, 904, refused | 9.1 | 0.6 | 7.2, 7.5, 8.2 |
| 300 a second, preloaded; 278, 252 and 258 refusals of 1,500 | 445, 436, 414 | Refused | 3.8 | 0.4 | 3.6, 3.7, 3.6 |

| Second series | p50 | p99 | Requests | MB down | CPU |
|---|---|---|---|---|---|
| Cold, e655cd2 | 131, 132, 132 | 220, 214, 225 | 27.3 | 17.6 | 36, 32, 32 |
| Its tenants up to 30 MB | | 176, 173, 174 | | | |
| a23bdae | 166, 167, 168 | 415, 278, 766 | 16.9 | 2.2 | 44, 44, 48 |
| fd1fa6e | 166, 166, 168 | 257, 255, 258 | 18.2 | 2.3 | 40, 41, 46 |
| `baseline` | 168, 168, 172 | 355, 337, 342 | 17.9 | 1.5 | 23, 23, 25 |
| Preloaded, e655cd2 | 92, 93, 93 | 146, 145, 144 | 22.9 | 16.9 | 35, 32, 31 |
| Its tenants up to 30 MB | | 140, 140, 142 | | | |
| Applications | 129, 129, 131 | 352, 331, 341 | 44 | 54 | 102, 89, 88 |
| Their statements of up to 500 pages | | 283, 277, 270 | | | |
| 100 wakes a second | 196, 190, 192 | 303, 278, 301 | 10.0 | 1.6 | 6.1, 5.6, 5.6 |
| 130 wakes a second | 221, 209, 213 | 316, 312, 306 | 6.9 | 1.0 | 5.1, 4.9, 4.7 |
| a23bdae; 0, 0 and 20 refusals | 263, 277, 406 | 575, 722, 1517 | 8.7 | 0.7 | 7.5, 7.7, 8.1 |

| Herd, p99 | Lookups | Other queries | Scans |
|---|---|---|---|
| ee1d0e2 | 514, 478, 453 | 697, 660, 665 | 1785, 1842, 1928 |
| a23bdae | 881, 1165, 1389 | 1329, 1498, 1560 | 1742, 1871, 2104 |
| fd1fa6e | 945, 1062, 972 | 1363, 1336, 1507 | 1902, 2124, 2423 |
| `baseline` | 3660, 3160, 3801 | 3756, 3185, 3900 | 4861, 4719, 5058 |
| Second series, e655cd2 | 463, 450, 446 | 677, 739, 638 | 1850, 1889, 1760 |
| a23bdae | 1081, 924, 1105 | 1334, 1188, 1482 | 1967, 1881, 1829 |

| CRM pages | 30 MB median | 30 MB p90 | 300 MB median | 300 MB p90 |
|---|---|---|---|---|
| ee1d0e2 | 279, 288, 290 | 421, 397, 382 | 539, 516, 523 | 816, 1163, 864 |
| Preloaded | 245, 255, 262 | 392, 391, 357 | 455, 480, 492 | 748, 703, 857 |
| Second series, e655cd2 | 286, 277, 285 | 402, 395, 384 | 490, 474, 499 | 709, 734, 780 |
| a23bdae | 1231, 1191, 1342 | 1958, 1918, 2052 | 1517, 1553, 1529 | 4674, 4419, 4588 |
| e655cd2 preloaded, once on each of three machines with 8 cores | 253, 307, 270 | 437, 659, 463 | 486, 486, 581 | 707, 1024, 945 |

### On 8 cores

The rows of a workload alternated on one machine. The first workload's machine became slower during its series:
the CPU time per wake of all four builds rose by a fifth or more.

| Case | p50 | p99 | Requests | MB down | CPU |
|---|---|---|---|---|---|
| Cold, ee1d0e2 | 131, 133, 141 | 223, 242, 242 | 26.6 | 16.2 | 46, 45, 57 |
| Its tenants up to 30 MB | | 174, 204, 221 | | | |
| a23bdae | 165, 166, 174 | 268, 262, 2210 | 16.8 | 2.2 | 48, 56, 65 |
| fd1fa6e | 167, 169, 173 | 253, 271, 288 | 18.3 | 2.3 | 46, 52, 58 |
| `baseline` | 168, 175, 171 | 365, 369, 417 | 17.8 | 1.5 | 25, 33, 32 |
| `correlated`, ee1d0e2 | 145, 143, 142 | 296, 279, 280 | 18.4 | 16.5 | 42, 36, 36 |
| Preloaded | 125, 123, 128 | 163, 164, 161 | 12.4 | 16.2 | 43, 41, 41 |
| `correlated`, e655cd2 (as are all rows below) | 148, 144, 152 | 292, 281, 297 | 17.4 | 14.8 | 41, 39, 40 |
| Preloaded | 126, 128, 129 | 164, 163, 164 | 12.0 | 15.1 | 37, 38, 39 |
| `--no-hydration` | 162, 162, 161 | 249, 251, 247 | 18.3 | 2.3 | 19, 19, 19 |
| 2 GB only | 227, 226, 230 | 298, 300, 300 | 83 | 31 | 93, 90, 88 |
| Its slower join | | 301, 306, 307 | | | |
| Preloaded | 137, 130, 131 | 213, 202, 218 | 99 | 20 | 122, 115, 110 |
| Applications | 127, 130, 131 | 323, 329, 359 | 44 | 55 | 106, 103, 121 |
| Preloaded | 95, 93, 94 | 231, 233, 239 | 39 | 54 | 103, 107, 109 |
| 800 wakes after 100 | 136, 136, 135 | 244, 228, 242 | 27.4 | 16.7 | 63, 58, 51 |
| `--no-fleet-state` | 139, 137, 143 | 371, 335, 363 | 25.7 | 15.4 | 59, 59, 60 |
| `--max-copies=1` | 148, 153, 149 | 299, 307, 294 | 18.8 | 16.1 | 54, 56, 53 |
| `heavy-tail` | 141, 141, 135 | 261, 252, 239 | 27.9 | 15.9 | 58, 58, 53 |
| `realistic` | 136, 139, 136 | 236, 235, 240 | 27.8 | 17.0 | 62, 61, 54 |

Alternating with those applications, a23bdae had a p50 of 155, 160 and 155, and a p99 of 345, 344 and 352.

| Pages, e655cd2 | Cold median | Cold maximum | Preloaded median | Preloaded maximum |
|---|---|---|---|---|
| Six reads, 30 MB | 187, 177, 178 | 445, 276, 262 | 165, 167, 171 | 201, 222, 212 |
| 200 MB | 260, 264, 253 | 373, 342, 330 | 185, 187, 186 | 244, 377, 260 |
| 2 GB | 844, 805, 821 | 979, 979, 980 | 609, 601, 605 | 731, 735, 831 |
| A read and a write | 289, 286, 288 | 399, 424, 423 | 242, 249, 249 | 348, 360, 319 |

The three sizes were shuffled into one trace. The last row keeps only the pages that have a write.

| Warm reads a second per core | New | a23bdae | fd1fa6e | `baseline` |
|---|---|---|---|---|
| ee1d0e2 | 12165, 15557, 15108 | 15295, 18241, 18195 | 16500, 15416, 18582 | 11385, 9425, 13201 |
| e655cd2 | 13397, 12503, 14021 | 14748, 22785, 14457 | 21107, 17869, 16352 | 11304, 10475, 11786 |
| e655cd2, on 4 of 32 busy cores | 10453, 14546, 10715 | 13988, 14993, 10627 | | |

The new build is below a23bdae in eight of nine pairs, by a median of 15%. The cause was not investigated.

| 200 commits for each size | p50 | p99 | kB per commit at 5, 12, 30, 80, 200, 600 and 2,000 MB |
|---|---|---|---|
| ee1d0e2 | 99, 98, 97 | 152 | 53, 63, 116, 212, 213, 219, 30 |
| a23bdae | 95, 97, 98 | 152 | 40, 37, 53, 50, 54, 58, 30 |
| fd1fa6e | 100, 98, 100 | 152 | 40, 36, 53, 35, 40, 52, 29 |

The extra upload is about one hydration copy for each tenant, 32 MB from 80 to 600 MB, so it probably depends on
the number of commits before a database closes. `baseline` has no `commits --warm`.

| Extension, median / maximum of 30 | ee1d0e2 | a23bdae |
|---|---|---|
| 5 MB | 211 / 270, 191 / 298, 212 / 281 | 201 / 244, 203 / 264, 208 / 259 |
| 30 MB | 218 / 276, 218 / 267, 226 / 285 | 218 / 325, 231 / 287, 232 / 273 |
| 200 MB | 247 / 346, 265 / 327, 270 / 353 | 245 / 337, 245 / 320, 257 / 356 |
| 600 MB | 297 / 507, 302 / 539, 338 / 558 | 312 / 490, 307 / 530, 308 / 498 |
| 2 GB | 349 / 486, 336 / 489, 382 / 563 | 318 / 461, 352 / 554, 326 / 529 |

| p50 / p99 | The other design | Coldpage |
|---|---|---|
| Litestream, against the extension of ee1d0e2 | 3903 / 18787, 3978 / 17257, 4031 / 17328 | 228 / 414, 222 / 409, 240 / 450 |
| One page per request, on 300 of 600 wakes | 2776 / 18083, 2627 / 18639, 2691 / 19276 | 133 / 219, 134 / 264, 130 / 229 |
| Whole download, on the same 300 | 157 / 1623, 158 / 1570, 158 / 1768 | The same |
| At 30 MB | 159 / 168, 161 / 167, 161 / 171 | 133 / 175, 132 / 213, 129 / 174 |
| At 80 MB | 164 / 195, 165 / 194, 165 / 241 | 138 / 179, 149 / 217, 141 / 188 |
| At 200 MB | 217 / 279, 202 / 274, 199 / 331 | 161 / 220, 166 / 282, 152 / 285 |
| At 600 MB | 490 / 649, 510 / 688, 557 / 683 | 159 / 279, 169 / 273, 162 / 240 |
| At 2 GB | 2006 / 3801, 1697 / 4014, 1802 / 3033 | 198 / 280, 183 / 282, 205 / 283 |

Eight cores probably limit the download of 2 GB: it took 761 ms on 32 cores without TLS. Litestream needs an empty
`AWS_CA_BUNDLE`, and takes the rig's certificate from `SSL_CERT_FILE`.

The jemalloc soak of [fetch-memory.md](fetch-memory.md#a-fragmented-heap), on an earlier commit, ended after 16,000
sessions with no wrong answer, error or refusal. Its means for each 10 minutes of the first hour were 886, 1025, 1060,
1047, 1059 and 1067 MiB: about 1% an hour from minute 20, which is within their variation.
