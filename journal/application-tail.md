# The slowest first statements

## Decision

The planner values a third round double on an idle node, does not charge dense seeks for decompressing
their gaps, evaluates index seeks that only filter rows, and lists a cold range without testing each page.

## Problem

Recorded statements of a CRM and a notes application had a p95 of 302 ms, and a p99 of 331 ms among those
of up to 500 pages. Databases of 2 GB had a p99 of 296 ms. A log of every request of each slow statement
showed what they waited for:

| Statements | Waited for |
|---|---|
| FTS4 searches with 30 MB of content | A third round of 25 to 90 ranges. The whole content cost about as much as that round, by the planner's estimate |
| An `IN` list of 500 keys | Listing and decompressing 32 MB, for 1.6 MB of pages |
| Scans of 12,000 pages | 15 to 19 ms before the first request, 160 ms for the round, and 27 to 39 ms after the last reply |
| Joins at 2 GB | The slowest of 7 sections, at 140 to 160 ms, and then 150 ms for 88 or more ranges |

## Each change alone

On a virtual machine with 8 cores, over TLS, with one run unless stated. The application trace had seed 11.
Byte counts and planning times are from `prefetch-report` on a busy machine.

| Change | Measure | Before | After |
|---|---|---|---|
| A dependent round counts double on an idle node | Median FTS4 search at 300 MB | 331 ms, 2 MB | 260 ms, 32 MB |
| No residency test for each page of a cold range | From round 1 to a scan's first request | 15 to 19 ms | 10 to 12 ms |
| Merged requests cost at most the tree for each batch, without decompression | Pages requested for 911 scattered ones | 6,011 | 911 |
| An index seek that only filters rows is evaluated | A count of attachments in Request Tracker | 15.7 MB | 0.09 MB |
| A cache from columns to section cursors | Planning a loop of 120,000 rows, two runs | 133, 135 ms | 114, 119 ms |
| Only the predicted part of a section that round 1 lacked | Feed join at 2 GB in the extension | 7.7 MB of sections | 2.4 MB; no gain in time beyond noise |
| 96 connections instead of 32 in a new process | Extension median at 600 MB; 2 GB | 338; 333 ms | 317; 302 ms, with the same maximum |

## Not kept

| Attempt | Result |
|---|---|
| A steeper delay cost past twice the 90th latency percentile, so that late wide rounds get three copies | 2 GB: p99 295 ms against 296, and 140 feed requests against 125. Applications: p95 277 against 285, p99 348 against 342. Even three copies of 88 ranges take 130 to 145 ms |
| A fourth copy of a first round of 4 or more requests | 2 GB: p99 283 ms against 294, with 2 more requests and 6 MB more for a wake. On top of commit a84c722, three runs had 304, 309 and 315. Rejected, because it gains only if the delays of copies are independent |
| A decode window of 1/16 of a full cache instead of 1/64 | 26 to 49 ms after the last reply, against 28 to 39 |
| A section bundle of 36 MiB, which gives the extension two rounds at 2 GB | Median and maximum 337 and 498 ms, against 328 and 449; at 200 MB, 267 and 376 against 240 and 336. Each of its 19 ranges needs a TLS handshake |
| The extension starts hydration after its first statement's requests, and not at the end of the open | Medians 235, 303 and 335 ms at 200 MB, 600 MB and 2 GB, against 238, 307 and 329 |
| Longer lookahead for existence tests | A wrong guess, with no effect: the slow `EXISTS` lacked the section of its filter, because `coldpage import` and `coldpage compact` did not load the fleet's observed columns |

## A held-out application: Request Tracker

Request Tracker 5.0.3 (Debian 5.0.3+dfsg-3~deb12u7) was chosen because it installs from Debian with SQLite.
None of its files are in this repository. A script created tickets, replies, comments, links, custom field
values and attachments through its Perl API, with its default scrips and no `ANALYZE`. The script's author
had read the prefetcher, but the schema, the derived rows and all SQL are the application's. Five sessions
requested 23 pages through its PSGI stack, and each `SELECT` was recorded with its values.

| Template | Tickets | Transactions | Recorded | Distinct | Shapes under 20 ms |
|---|---|---|---|---|---|
| 30 MB | 347 | 6,834 | 10,807 | 3,198 | 118 |
| 139 MB | 1,504 | 29,423 | 14,877 | 5,811 | 117 |

Untuned, on commit 599f396, 600 cold tenants each ran one statement that the fleet had seen once: p50 120 ms,
p95 215, p99 239 and at most 279, with at most two rounds and no wrong answer. The slowest statement
showed the unevaluated filtering join above.

## Final runs

Commit 599f396 against 6c7cd15, which also has changes to hydration and to round 1. Three alternating runs over
TLS, on virtual machines with 8 cores; † marks pairs that ran at the same time. No answer was wrong. The
application trace had seed 1.

| ms unless stated | Target | 599f396 | 6c7cd15 |
|---|---|---|---|
| Applications, 800 wakes on 2 nodes: p95 | 300 | 312, 327, 310 | 281, 287, 293 |
| p99 | 370 | 359, 391, 370 | 340, 373, 363 |
| p99 up to 500 pages | 300 | 331, 327, 325 | 269, 270, 287 |
| Requests; MB for a wake | | 31; 33 | 43; 53 |
| 2 GB, 500 wakes on 3 nodes: p99 | 290 | 297, 294, 295 | 302, 296, 306 |
| p99 of the slowest class | 300 | 311, 311, 325 | 316, 320, 377 |
| Requests of the feed join | 109 | 126, 128, 124 | 164, 154, 161 |
| Requests of a point lookup | | 25, 25, 26 | 52, 53, 49 |
| Node CPU time for a wake | | 86, 85, 74 | 120, 108, 107 |
| Full-text search †, 250 wakes: p99 | 400 | 389, 335, 329 | 362, 372, 367 |
| 1,000 tables †, 200 wakes: p99 | 320 | 264, 243, 262 | 178, 178, 176 |
| Request Tracker †, 300 wakes: p99 | | 233, 232, 240 | 172, 180, 201 |
| Extension, slowest of 20: 30 MB | 320 | 270, 310, 298 | 303, 290, 271 |
| 200 MB | 320 | 398, 382, 400 | 349, 376, 415 |
| 600 MB | 320 | 466, 420, 480 | 386, 418, 437 |
| 2 GB | 320 | 535, 532, 573 | 501, 450, 489 |

The 2 GB rows regressed. Commit 5b521c1, with the planner's changes, had 294 ms, 133 feed requests and 85 ms of
CPU time in one run. Every class gained about 27 requests after it, so hydration is the likely cause. It was
not bisected. The feed's own distinct bytes are 5.3 MB. Its first page needs 23 requests in round 1 and 88
ranges, and merging 14 more ranges would add 1.5 MB.

The extension needs the schema before it sees any SQL, and the sections before the leaves. Its first round,
with 15 TLS handshakes, took 86 to 151 ms.

These minimal cases exceed 1.25 times their bound, by the median of three runs of `coldpage explain`:

| Case | 599f396 | 6c7cd15 | Cause |
|---|---|---|---|
| A long loop with an index probe | 2.53 | 2.00 | Interpreting 120,000 rows takes longer than a round: 4 rounds |
| The same with a filter | 2.29 | 1.98 | The same: 3 rounds, and 484 to 506 ms |
| The same with a late match | 1.39 | 1.47 | The same |
| A partial sort after a join | 1.62 | 1.56 | 30 MB for 4 MB of pages |
| `EXISTS` after a scan | 2.41 | 1.49 | 87 MB for 42: each batch fetches its gaps again |
| Wide rows behind an index | 1.30 | 1.43 | 77 MB for 8 |
| A substring search with a union | 1.43 | 1.42 | 94 MB in 5 rounds |
| A correlated scan | | 1.41, on an earlier build | Not examined |
