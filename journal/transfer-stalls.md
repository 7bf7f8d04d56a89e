# A stalled transfer is not load

## Decision

An optional transfer that was on schedule may have one late progress report. A hydration that completes
without load ends the pause that follows a cancellation.

## Problem

Six cold statements sometimes took 400 to 800 ms on an idle node. Every load report and hydration decision
was logged in four runs. All three load reports came from one overdue transfer each, and each paused
hydration for eight wakes. Why those transfers were late was not isolated.

## Measurements

`coldpage-bench replay --tls` on virtual machines with 8 cores, alternating with 362e3a2 ("before"). Both
builds logged their decisions. Times are in ms, and no answer was wrong. The two changes were measured together.
Stalls are rare, so the first rows stop the store's process for 40 ms in every second.

| | Before | After |
|---|---|---|
| Six statements with stalls (seed 5, 25 pages of each size): load reports | 13, 5, 15 | 3, 1, 2 |
| 30 MB: p90; maximum | 416, 351, 621; 808, 382, 760 | 262, 256, 245; 290, 258, 263 |
| 200 MB | 895, 433, 722; 993, 833, 977 | 311, 301, 292; 1,029, 345, 346 |
| 2 GB | 1,084, 951, 1,029; 1,187, 1,021, 1,096 | 922, 903, 908; 1,050, 1,016, 939 |
| Without stalls, maximum: 30 MB | 255, 247, 242 | 263, 259, 244 |
| 200 MB | 348, 359, 425 | 724, 319, 344 |
| 2 GB | 939, 1,050, 935 | 915, 953, 960 |
| CRM page, median: 30 MB; 300 MB | 279, 311; 558, 674 | 278, 318; 545, 624 |
| Herd of 1 s on 8 nodes that share 200 MB/s: p95 | 340, 313, 292, 398, 321, 348, 315, 305 | 377, 314, 336, 343, 351, 335, 386, 273 |
| Herd of 5 s | 264, 266, 242 | 271, 268, 275 |
| Reference workload, 1,000 wakes on 6 nodes, one run: p99; node CPU time | 230; 43 | 237; 50 |

One run with stalls and only the first change had maxima of 258, 326 and 919. So the end of the pause has no
measured gain of its own; only a test on virtual time shows its effect.

The herds' mean p95 is 3 to 5% higher. That is within their noise but plausible, because sudden congestion is
detected one report later.

The runs without stalls had no load report, and show no gain. Their four slowest pages at 200 MB, that of 724 ms
included, could not reserve hydration memory, which other databases held. That remains open.

## Single queries at 2 GB

Wrong guess: that hydration caused the slower p75 in [hydration-copy.md](hydration-copy.md). It was 265 with
hydration, 264 without, and 263 with hydration deferred until after the first transaction (one run each).
Round 1 of the feed join had 50 requests and 9.3 MB instead of 23 and 3.9, but only with a data directory that
earlier builds had used. The likely cause is an overrun in its fleet-wide state, after which a statement
gets all parts for a week. Four logged runs on new directories recorded no overrun.

| 200 wakes on 3 nodes | 599f396 | After, with a new directory |
|---|---|---|
| p75 | 253, 252, 254 | 247, 253, 251 |
| p99 | 294, 294, 291 | 290, 291, 298 |
| Requests of the feed join | 130, 131, 134 | 123, 134, 129 |
| Node CPU time for a wake | 78, 77, 79 | 70, 72, 74 |
