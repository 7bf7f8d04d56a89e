# CPU of a cold wake

## Problem

The first end-to-end run had a CPU p99 of 14.8 ms on the query's thread, against a target of 10 ms,
and 17 ms of node CPU for each wake. The machine was shared with compilers.

A profile (`perf record`, cpu-clock, reference workload) gave these shares of node CPU: the libcurl
thread 51%, the query's thread 32%, disk cache writes 7%, and the learned boot hint 4% plus its
upload. `malloc` and `free` were 13% of all, and much of that was the first touch of new memory.

## Attempts

The variants of one table ran at the same time, on 1,500 wakes and 2 nodes, so that they saw the same
load. Each is one run.

| Variant | CPU p99 ms | Node CPU ms a wake |
|---|---|---|
| Before | 19.5 | 13.7 |
| **Disk writes batched and delayed, flat hash maps, no copy of the boot hint** | 12.0 | 12.9 |
| The same, with jemalloc | 13.1 | 12.6 |
| The same, with mimalloc | 12.4 | 12.8 |

| Variant | CPU p99 ms | Node CPU ms a wake |
|---|---|---|
| glibc | 12.3 | 12.9 |
| jemalloc with transparent huge pages | 18.7 | 15.4 |
| glibc with huge pages, 4 arenas and a 16 MiB top pad | 14.9 | 13.2 |

Another allocator was a wrong guess, and huge pages made the tail worse: on a virtual machine the
first touch of 2 MiB stalls one query. A 4 MiB top pad alone, against the `mprotect` calls that were
5% of the query's thread, changed nothing on a quiet machine (8.9 to 9.4 ms, against 8.8 to 9.0).

The profile also showed the prefetcher walking every leaf of a tree for a seek whose section was
still in flight, 12% of the query's thread. It now lists those leaves lazily.

On a quiet machine the result is a CPU p99 of 8.8 to 9.0 ms and 10 ms of node CPU a wake. That p99
is an upper bound for the critical path, since the schema parse and most decompression overlap with
requests in flight.

## Schemas with hundreds of tables

A generated schema with 18 columns and 2 indexes for each table, 700 wakes on 2 nodes, one run:

| Tables | Stock SQLite's schema parse, ms | CPU p99 ms | p50 / p99 ms |
|---|---|---|---|
| 8 | Not measured | 12 | 245 / 295 |
| 300 | 7 | 31 | 236 / 304 |
| 1,000 | 27 | 137 | 268 / 351 |

The schema was parsed twice: by the planner between the rounds, and by the tenant's connection during
round 2. [planner-schema.md](planner-schema.md) removes the first parse.

## Profiles with the present transport

`perf record --call-graph dwarf`, over TLS and without hydration. Shares of node CPU time, in percent.

| Activity | 3 cold wakes a second on a node | 110 on one core | 130 preloaded on one core |
|---|---|---|---|
| Requests: signing, system calls, headers and callbacks | 32 | 23 | 22 |
| Bodies: socket reads, decryption and page faults | 11 | 12 | 11 |
| TLS handshakes | 12 | 0 | 2 |
| Planner, with its connection | 5 | 20 | 16 |
| SQLite: schema, statement and page decoding | 7 | 22 | 19 |
| Opening and closing sessions | Under 1 | 6 | 5 |
| Learning and disk cache writes, without the upload | 7 | 0 | 0 |
| Reading the process's memory size | 3 | Under 1 | Under 1 |

On a busy core, `malloc` and `free` are 18% of all, and no other function outside the kernel's scheduler and
the cipher has 3%. The same wake costs 6 ms there and 16 to 20 ms on a nearly idle node, which sends three
times the requests, wakes a thread for each reply, and divides its periodic work among fewer wakes.

Four small changes followed. Each is below the noise of a run, so its gain is its share of the profile.

| Change | Share |
|---|---|
| XXH3 selects AVX2 or AVX-512 at run time: 45 to 61 GB/s instead of 4 to 12 | 3% with hydration |
| A `Date` header is parsed once | 1.3% |
| The boot hint is encoded into a buffer of its final size | 0.8% |
| If the manifest arrives first, the plan precedes SQLite's schema parse instead of following the first miss | None, but round 2 starts earlier |

Other allocators were preloaded at 130 wakes a second on one core. Most of the time of `malloc` is
probably cache misses, which move to the callers.

| Allocator | CPU a wake, ms | p99, ms | Peak MB |
|---|---|---|---|
| glibc, three runs | 6.0 to 6.3 | 327 to 350 | 1,456 to 1,505 |
| glibc with huge pages | 6.2 | 394 | 1,456 |
| jemalloc | 5.7 | 322 | 1,691 |
| jemalloc with huge pages | 6.5 | 1,370, with refusals | 1,751 |
| tcmalloc | 6.0 | 335 | 1,541 |
| mimalloc | 6.1 | 387 | 1,906 |

Sharing compiled programs among tenants would save about an eighth. It was rejected: a program depends on
the tenant's statistics, which are equal only among the forks of a benchmark.

## One core, 599f396 against d0aa590

A virtual machine with 8 cores, TLS, and tenants up to 200 MB. The two builds of a pair ran at the same time on
four CPUs each, which they swapped between runs. Times are in ms, and counts are for each wake.

| Wakes a second | Build | p50 | p99 | CPU | Requests | kB |
|---|---|---|---|---|---|---|
| 130 for 30 s | 599f396 | 234 to 260 | 437, 421, 472, 392, 507 | 5.8, 5.5, 6.7, 6.3, 6.8 | 5.5 | 790 to 799 |
| | d0aa590 | 223 to 247 | 371, 320, 513, 369, 346 | 5.3, 5.1, 6.3, 5.9, 6.0 | 5.5 to 6.2 | 791 to 917 |
| 78 for 23 s | 599f396 | 191 to 200 | 287, 304, 294, 291 | 6.9 to 8.0 | 9.5 to 10.3 | 1,481 to 1,591 |
| | d0aa590 | 171 to 184 | 271, 301, 291, 301 | 7.5 to 8.4 | 11.2 to 12.2 | 1,693 to 1,849 |
| 60 for 15 s | 599f396 | 190 to 191 | 257, 260, 258, 257 | 7.9 to 8.5 | 10.7 to 11.1 | 1,653 to 1,670 |
| | d0aa590 | 169 to 179 | 271, 353, 300, 336 | 8.8 to 9.3 | 12.1 to 12.7 | 1,773 to 1,854 |

A saturated core has no regression, and both builds open at most 0.01 connections a wake. In a sixth pair, under
`perf`, p99 was 946 and 850 ms, with 63 and 27 refusals. The kernel's `post_alloc_hook` took under 1% of the
samples in some seconds and up to 29% in others, in the same seconds for both builds, probably for the host's page
faults. The last three pairs at 130 used prefaulted memory, but the load generator lagged more in them, so
they do not show its effect.

The regression is at 60 wakes a second, where the node is busy but not saturated: the
[weight of the mean time](hedging.md#the-mean-time-again) adds 1.5 duplicates a wake. It now applies only to an idle
node, which costs a busy one 15 ms of its median. The first two rows ran after their baseline, not beside it.

| Change | Wakes a second | p99 before | p99 after |
|---|---|---|---|
| No weight of the mean time | 60 | 271, 353, 300, 336 | 262, 307, 265 |
| A busy node's spare fraction is 0.4; not kept, as it also disables the section bundle | 60 | The same | 264, 257, 267 |
| It is 0.33, and saturation starts at 220 ms; not kept | 100 | 334, 336, 317 | 383, 352, 376 |
| **No weight of the mean time under load** | 60 | 356, 271, 289 | 251, 255, 281 |

A herd on 4 nodes is saturated, and so ignores the weight. With the first two rows' changes together, p99 was 479, 425
and 442 ms for lookups against 589, 464 and 444, and 690, 663 and 704 for other queries against 706, 664 and 731.

## A wide schema in a herd

`perf record --call-graph dwarf` on `coldpage-bench herd` with the `suite` workload, whose schema has 723 rows and 96 kB of SQL.
Shares of node CPU time, in percent, from one profile each. The profiles include the work between herds.

| Activity | Before | After | Change |
|---|---|---|---|
| Finding the computed indexes | 7.5 | 2.1 | One pass over the tokens skips each table without a generated column, an unstable default or an index on an expression. The tokenizer's loops are inlined |
| Reading the schema's rows for that | 2.1 | 0 | The snapshot keeps a weak reference to the planner's rows |
| Listing the pages of the boot segment's parts | 5.8 | 0.2 | A sparse block is listed by its entries, and not by 256 searches |
| The planner's rows and their filter | 6.2 | 6.0 | Fewer copies and lookups, within the noise |
| SQLite's parse of the whole schema, and freeing it | 13.4 | 18.9 | None |
| Requests, bodies and TLS handshakes | 32 | 40 | None |

SQLite's page cache also no longer starts with a block of 20 pages. On the reference schema, its share fell from 3.9% to 2.7%,
and that of the computed indexes from 1.6% to 0.6%.

The builds alternated on 4 CPUs of a machine with other load. Those of the first row differ only in these changes. The others also
differ in unrelated fixes, and precede the policies that doubled a herd's requests, from 11 to 22 for each wake.

| Load | CPU ms a wake, before | After | p99 ms, before | After |
|---|---|---|---|---|
| Herd of `suite-uuid`, not tuned on | 17.9, 17.5, 18.5 | 15.5, 15.4, 15.7 | 425, 415, 405 | 437, 389, 418 |
| The same, with the earlier builds | 14.3, 14.6 | 14.3, 15.1 | 466, 399 | 490, 468 |
| Herd of `suite` | 12.6, 13.9, 13.1 | 11.7, 12.8, 12.5 | 408, 466, 431 | 466, 474, 413 |
| Reference schema, 200 wakes a second on one core | 4.2, 4.9, 4.1 | 4.2, 4.3, 3.8 | 436, 4% refused, 444 | 500, 570, 341 |

No change of p99 exceeds the noise. In the second row, the later build downloaded 200 kB more for each wake outside its query.

One core misses 300 ms at 200 wakes a second. A saturated node sends no duplicates, and two rounds without them already take
300 ms at p99. So the target needs enough spare CPU time for duplicates, at under 5 ms for a wake with them. Requests and bodies take 37%
of the present 4 ms, and frame decoding 10%. The floor is still estimated at 2.3 ms, and at about 5 ms for the wide schema, of which
SQLite's parse takes half.

| Option | Result |
|---|---|
| Ending the plan without sections at its first absent page | Reverted. A plan that stops compares the costs of whole ranges, so the interpreter's share rose from 5.9% to 8.2% |
| A cache of schema analyses for all tenants, by a hash of the text | Not built. It would now save about 3%, and needs a hash that resists chosen collisions, or a copy of the text that outlives a deleted database |
| Only the reachable schema on the executing connection | Not built. Answers would depend on the planner's lexical analysis, and a later statement would parse again |
| jemalloc with one arena, without decay, with larger thread caches or with a background thread | One run each: 4.8 to 5.2 ms against 4.3 and 5.1, and 18.2 against 17.7 for the thread on `suite` |

## A busy core, after format 4

At 130 wakes a second on one core, a wake of the reference schema took 5.3 ms of CPU time, 102 system calls, 19 context switches and 142 page faults.
It made 6.6 requests for 630 kB. The virtual machine has no instruction counter. The floor is still estimated at 2.3 ms.

| Share of CPU time, percent | Reference schema | `suite`, at 12.6 ms a wake |
|---|---|---|
| Requests and bodies | 37 | 16 |
| Planner, with its connection | 22 | 24 |
| SQLite's steps, with page decoding | 19 | 9 |
| Opening the executing connection, its schema, and preparing | 6 | 30, and 9 for closing connections |
| Finding the computed indexes | Under 1 | 4 |
| Within those: the allocator; page faults | 9; 8 | Not separated |

The reference profile is flat, so the changes are small. Their gains are their shares of the profile, which are below the noise of a run.

| Change | Share before it |
|---|---|
| Reverted: a store connection reads 64 KiB of TLS records at once. It already read 96 KiB, so an export of 24 MB made 463 to 467 `read` calls instead of 352 to 361 | 3.5% for all reads, and 8% in a cold page of 300 MB |
| A saturated node does not plan once without the join index sections and again with them | 3% |
| An idle connection is polled before it is read | 1.2% |
| The hash of an empty body is a constant, and `Last-Modified` no longer evicts the parsed `Date` | 0.9% |

### Duplicates for late queries

Two rounds without duplicates miss 300 ms at p99. But only a query whose first round was slow can miss it. So with full CPUs, a last round now gets a second
copy if it starts after the 85th percentile of the store's latency. Beyond 1.5 times the 95th percentile, the query has waited in a backlog and gets none.

The variants were switches in one build, and ran beside each other on four CPUs each, on an otherwise idle machine with 32. They used TLS, and no answer was wrong.

| 130 wakes a second | p50 | p99 | Requests | CPU ms |
|---|---|---|---|---|
| 0.3.0, six runs | 217 to 228 | 316, 318, 310, 310, 315, 320 | 5.6 to 6.4 | 4.6 to 5.2 |
| With the changes above | 215 to 224 | 314, 319, 313 | 8.4 to 9.5 | 4.9 to 5.0 |
| **And duplicates for late queries** | 212 to 217 | 298, 299, 311 | 9.6 to 10.0 | 5.0 to 5.1 |
| And a third of the price for requests | 213 to 225 | 323, 298, 302 | 10.2 to 11.4 | 5.1 to 5.2 |
| That price, and duplicates from the 70th percentile | 219 to 222 | 326, 303, 306 | 11.1 to 11.4 | 5.4 to 5.5 |
| That price, and two copies of round 1 | 213 to 214 | 312, 332, 367 | 11.1 to 11.4 | 5.4 to 5.6 |

An earlier comparison, with only the first change above and more load beside it, showed no gain: 316, 320 and 308 ms with these duplicates, and 316, 307 and 319 without.

### 200 wakes a second is missed

The core is then 85 to 95% busy, and its queue sets the p99. The target needs about 3 ms for a wake, with duplicates. The rows below the second are of that earlier comparison.

| 200 wakes a second, 3,900 wakes | p99, with refusals at their own latency | Failed requests | CPU ms |
|---|---|---|---|
| All changes but the duplicates | 718, 522, 388 | 27, 0, 0 | 4.1 to 4.6 |
| With them, and a third of the price for requests | 459, 532, 483 | 0 | 4.2 to 4.5 |
| No duplicates | 839, 644, 940 | 43, 0, 75 | 4.5 to 4.9 |
| Duplicates for late queries | 898, 1,067, 673 | 124, 116, 0 | 4.7 |
| And one plan, and larger thread caches in jemalloc | 672, 1,165, 895 | 9, 103, 31 | 4.6 |
| And transparent huge pages | 436, 411, 570 | 0 | 4.2 to 4.5 |

| Option | Why it was not kept |
|---|---|
| Transparent huge pages | They save about 6%. But `khugepaged` can refill the pages that a node purges near its memory limit, which jemalloc would then not purge again. That was not tested |
| Larger thread caches | About 1% beyond the single plan, for 20 to 50 MB |
| `SCHED_BATCH` for all threads | No fewer context switches |
| Join index parts from 512 KiB instead of 64 | The same requests, bytes and CPU time |
| 192 KiB of embedded sections instead of 64 | 6.3 requests instead of 6.7 and 739 kB instead of 651, for the same CPU time, in one run. A herd cannot afford the bytes. Larger limits took 830 to 900 kB |

### Cold pages of 300 MB

In six runs beside 0.3.0, with the third of the price for requests, a CRM page at 300 MB had a median of 469 to 542 ms against 441 to 480, and a mean of 524 to 558 against 516 to 554.
CPU time is no longer higher: 255 to 282 ms for a page of either application, against 263 to 310. A page makes 70 requests instead of 57. The cause of the higher median
is not that a late hydration now shows a full link: without that rule the median was 477 to 536 ms, against 473 to 595.

A log of the store's requests, beside the slow-query log, showed the course of such a page. Later statements took no round for a part or a section.

| Time, ms | Event |
|---|---|
| About 80 | The manifest arrives, and the takeover starts |
| About 90 | Hydration starts, for the 64 MB that the partial copy omits |
| About 175 | The takeover ends. Until then, each statement waits for a manifest read of its own |
| About 265 | Hydration ends. Until then, one or two statements miss |
| The rest | SQLite's scans, with page decoding |

The cause was the start of hydration. It needs the copy's ranges, which depend on all parts of the boot segment. If the bundle with those arrived after the
first statement's plan, nothing tried again until the second statement had ended, one round later. Now the arrival of the parts starts it. The first statement also
takes its part from the bundle if that is faster than the part's own key.

| Hydration starts, median ms | Before | After both changes | 0.3.0 |
|---|---|---|---|
| 14 to 16 pages, one run each | 103 | 94 | 89 |
| 30 pages, three runs | | 89, 85, 102 | 78, 74, 80 |
| The median page of those runs | | 491, 411, 402 | 473, 403, 416 |

The pairs ran at the same time on four CPUs of a loaded machine, with one node each, and no answer was wrong. They cannot resolve a difference of 5% in the page's time.
Three alternating runs of the whole scenario, on two nodes, had medians of 490, 419 and 423 ms at 300 MB, against 458, 510 and 446 for 0.3.0.
At 30 MB, they had 277, 276 and 249 against 248, 269 and 272.
Six of the additional requests are three copies each of the first statement's part and of the bundle.

Hydration still starts 10 to 20 ms later than in 0.3.0, because it waits for the slower of the boot hint and the bundle. Two options were not built:

| Option | Estimate |
|---|---|
| The copy's ranges in the boot hint | Removes that delay. It needs a new stored field, which a writer without all parts cannot fill |
| A third copy of a cold manifest read on an idle node | 9 ms for a page of 30 MB, which waits only for the manifest and the takeover, for one more request in each wake |

### Sharing the analysis of a schema

A profile of a `suite` herd, at 16.3 ms for a wake, shows what a cache of analyses by schema text could save.

| Work | Share, percent | Depends only on the text |
|---|---|---|
| Reading the schema's rows, with their pages | 3.0 | No. It produces the key |
| Filtering the schema's pages for the planner | 1.8 | No. It depends on the page layout |
| Finding the computed indexes | 2.0 | Yes, but for the root pages |
| Finding shadow tables, and grouping rows by table | 0.9 | Yes |
| SQLite's parse; closing connections | 14.0; 3.7 | SQLite cannot share a parsed schema between files |

So it would save under 3%, less the comparison of 96 kB, and it was not built. Root pages and page layouts are equal only among the forks of a benchmark.
Closing the oldest idle connection on another thread would take 0.6 ms from a reply while the pool is full, and save no CPU time.

## The end of saturation

At 130 wakes a second on one core, a wake made 8 to 10 requests, against 7 to 8 in 0.3.0. Counts for each second showed why. A saturated node's wakes
are cheaper, so their reserved time fell below 170 ms, and saturation ended. The node then sent 12 to 14 requests for each wake until it was saturated again.
In one run, such a second held 20 of the 36 wakes above 300 ms. Saturation now continues while the reserved time, and its mean over 64 wakes, exceed 110 ms.

The pairs below ran at the same time, with 2,000 wakes each, on a machine whose load average was about 50. Its stalls set most of the high p99 values,
so these runs show fewer requests, but no lower p99. The builds also differ in unrelated changes.

| Rule | Wakes a second | Requests before | After | p99 ms before | After |
|---|---|---|---|---|---|
| Saturation starts at 120 ms | 130 | 7.8 | 7.5 | 319 | 302 |
| | 85 | 13.3 | 8.7 | 289 | 300 |
| It continues above 120 ms | 130 | 7.6, 8.0, 7.7, 7.9 | 7.5, 7.6, 7.6, 7.5 | 409, 372, 358, 353 | 524, 305, 771, 302 |
| | 85 | 13.7, 14.0 | 11.0, 11.7 | 274, 260 | 296, 294 |
| **It continues above a mean of 110 ms** | 130 | 9.9, 8.3, 7.7 | 7.9, 7.4, 7.7 | 296, 316, 315 | 299, 321, 463 |
| | 85 | 14.0, 13.3 | 13.5, 12.6 | 253, 292 | 274, 283 |

### Options without a gain

These were switches in one build. Eight ran beside each other, on four CPUs each of an otherwise idle machine with 32, with 3,000 wakes. None was kept.

| 130 wakes a second | p99 ms | Requests | CPU ms |
|---|---|---|---|
| Unchanged | 334, 310, 320 | 7.9 to 9.0 | 5.2 to 5.5 |
| Saturation starts at 120 ms, as in all rows below | 301, 308, 325 | 7.5 | 4.9 to 5.2 |
| A third copy of a last round that starts after 140 ms | 300, 342, 331 | 8.1 to 8.2 | 5.0 to 5.5 |
| That, and the oldest wake gets a slot first | 297, 334, 296 | 8.2 to 8.4 | 5.0 to 5.4 |
| A third copy after 135 ms, and a second from the 75th percentile | 358, 382, 357 | 8.8 to 9.0 | 5.3 to 5.6 |
| A quarter of the price of handshakes, which gives 620 kB instead of 790 | 336, 310, 303 | 8.2 to 8.3 | 5.0 to 5.1 |

| 200 wakes a second | p99 ms, with refusals at their own latency | Failed requests | CPU ms |
|---|---|---|---|
| Unchanged | 777, 834, 835 | 9, 0, 24 | 4.7 to 4.8 |
| SQLite waits for its whole round, which saves 2 of 21 context switches | 859, 420, 725 | 59, 0, 10 | 4.4 to 5.0 |
| jemalloc without decay, and with thread caches of 64 slots, up to 128 KiB | 783, 779, 883 | 49, 13, 45 | 4.6 to 4.9 |
| Both, and the oldest wake first | 822, 946, 475 | 33, 60, 0 | 4.5 to 4.7 |
| Both, and the client's event loops collect events for 0.7 ms | 966, 399, 794 | 160, 0, 30 | 4.4 to 4.9 |
| Transparent huge pages | 700, 378, 416 | 9, 0, 0 | 4.3 to 4.7 |

Huge pages are again the best. But in one pair on a shared host they took 5.4 ms against 4.7, and their effect on the memory limit is still untested.

The profile of an overloaded core has no large item. Shares in percent: reading and decrypting replies 14, and 5 more for their page faults; the planner 17;
SQLite's steps 16, with most of the 7 for zstd; the allocator 9; starting requests 7; handshakes 6; context switches 5. A wake keeps about 450 kB, so its
110 page faults continue until the cache is full. The data flow analysis took 2.4, and now keeps a value's inputs inline, which was not measured alone.

On `suite`, SQLite's schema parse takes 32%, closing connections 9, the planner's own reading and filtering of the schema 13, and the computed indexes 4.
The allocator is about a quarter of the first two. An arena for each connection was not built: its blocks can outlive it, and a large statement's would stay allocated.

### The rig's share of a herd

In a herd of 188 wakes on 2 nodes of 2 CPUs, the rig took about 37% of the samples of itself and the nodes. In its profile, which includes the deletion of the tenants, context switches
had 22%, OpenSSL 20% and `send` 17%. It now sends a slice of 64 KiB in one call, where Asio's TLS stream made one for each record. Two simultaneous pairs at
170 wakes a second took 6.2 s of its CPU time against 6.5, and 6.9 against 7.9. The load generator was not profiled.

| 1,500 wakes on 16 nodes, tenants up to 600 MB, with that rig | All but scans, p99 ms | CPU ms |
|---|---|---|
| Unchanged | 620, 682, 676 | 13.5 to 14.9 |
| Scans wait longer, and get no spare CPU while wakes run; wakes start at once up to 250 ms of each CPU | 654, 682, 683 | 14.0 to 15.5 |
| The same up to 140 ms, with older wakes first and one wait for a round | 629, 637, 614 | 14.3 to 14.6 |

No order of the work comes near 450 ms. The wakes and the rig together need more CPU time than that leaves.

## Against 0.3.0, profile beside profile

Simultaneous profiles at 130 wakes a second had 10,315 samples for 0.3.0 and 10,060 for 0.4.0 in 7 s, but the whole runs took 5.75 and 6.13 ms a wake. No function in the profiles explains
that; the rule that continues saturation was not measured alone. The difference is in requests, 5.2 against 7.5 for the same bytes.

| Further requests for each wake | Cause |
|---|---|
| About 1.9 | Parts in round 1, and duplicates for late queries. With more requests, round 1 is also late more often |
| 0.3 to about 1 | The collection of the change feed, every 20 s. The benchmark's forks leave it thousands of records. It deleted them 32 at a time, with the priority of a large read |

On this virtual machine, one build took 4.1 to 5.3 ms a wake as the load on other CPUs changed. Only simultaneous pairs can be compared.

| Change | Its own gain |
|---|---|
| `MADV_POPULATE_WRITE` for each 256 KiB of a reply from 64 KiB | Page faults and `madvise` fell from 6.5% to 4.9% of the profile, with the next row. One pair alone: 5.05 against 5.17 ms |
| No more arenas than CPUs | 5.14 against 5.31 ms, 28% fewer page faults, and 35 MB less. Part of that is the reuse of the warm-up's memory |
| [Matches of 5 bytes](frame-size.md#minimum-match) | Decompression fell from 12.9% to 11.0% |
| Latency samples are merged, not sorted | 0.39% to 0.06% |
| The copy count's integral multiplies instead of calling `pow` | Not measured alone. `pow` had 2.4% of a profile that included an unsaturated node |
| No duplicates for late queries while over 8% of the last rounds start after 1.15 times the 95th percentile | On an overloaded core, p50 292 and 357 ms against 367 and 456, with 175 and 84 refusals against 188 and 187 |
| The periodic collection deletes with the priority of its reads | Under 100 deletions a second on full CPUs in virtual time, instead of 333. No benchmark has shown its effect |

All but the last ran on an idle AMD EPYC machine with 32 CPUs, with seed 9173, three runs each. The lanes of a run were simultaneous, but for `full-herd`, which alternated. Herds followed 2 s of idle time.

| Scenario | Build | p99 ms | Failed | Requests | CPU ms |
|---|---|---|---|---|---|
| `one-core-130` | Before | 301, 302, 302 | 0 | 8.7, 8.3, 7.5 | 5.1, 5.1, 5.2 |
| | After | 309, 310, 302 | 0 | 8.8, 7.6, 8.7 | 5.1, 5.1, 5.3 |
| `one-core-200` | 0.3.0 | 449, 388 | 0 | 5.3 | 4.2 |
| | Before | 1,022, 782, 562 | 32, 17, 0 | 8.0, 8.0, 7.5 | 4.5, 4.6, 4.5 |
| | After | 967, 486, 1,084 | 28, 0, 28 | 7.9, 7.5, 8.0 | 4.5, 4.4, 4.5 |
| `steady` | Before | 221, 220, 223 | 0 | 33.3, 32.5, 33.3 | 33.5, 33.1, 37.6 |
| | After | 224, 219, 215 | 0 | 32.6, 31.9, 31.6 | 32.3, 34.3, 36.7 |
| `herd` | Before | 269, 266, 261 | 0 | 17.5, 18.1, 16.6 | 19.8, 18.5, 19.7 |
| | After | 268, 274, 269 | 0 | 17.2, 17.4, 17.2 | 18.2, 18.2, 19.5 |
| `full-herd` | Before | 652, 659, 604 | 0 | 8.9, 8.8, 8.8 | 10.9, 11.3, 10.4 |
| | After | 595, 604, 601 | 0 | 8.7, 8.5, 8.6 | 10.4, 10.3, 10.8 |

The other four runs of 0.3.0 exceeded a timeout of 200 s; its forks each start a process. So one core gained nothing measurable on that machine, and is still worse than 0.3.0 at 200
wakes a second. On a loaded Intel machine, two pairs at that rate had p50 283 and 270 ms against 451 and 419, 64 and 50 refusals against 220 and 144, and 4.7 to 4.8 ms against 4.9.

The four runs with refusals are exactly those with 7.9 or 8.0 requests. That suggests the feed's deletions, and led to the last change, but no log confirms it.
A second comparison, with seed 6421 and four lanes on the idle machine, could not test it: no run had those requests. None of its 24 runs failed a request.

| Build | p99 ms at 200 wakes a second, nine runs | CPU ms | p99 ms at 130 | CPU ms |
|---|---|---|---|---|
| All but the last change | 331 to 694, median 437 | 3.9 to 4.5 | 306, 313, 303 | 4.5 to 4.9 |
| All changes | 377 to 454, median 428 | 3.9 to 4.1 | 302, 304, 299 | 4.4 to 4.7 |

| Not kept | Result, one pair each |
|---|---|
| Transparent huge pages | 3.85 against 4.09 ms. The earlier stalls and the risk to the memory limit remain |
| Thread caches of 128 slots, up to 128 KiB | 5.08 against 5.16 ms, for 35 MB |
| No decay of free pages | 4.80 against 4.85 ms |
| No decoding ahead | 5.14 against 5.01 ms. Of 40,100 decoded frames, 40,000 are read, so there is no waste |
| A sixth of the price of handshakes | 587 kB and 8.5 requests instead of 801 and 7.2, for the same CPU time |
