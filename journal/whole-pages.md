# The time of a hydrated page

## Problem

With [hydration](hydration.md), a CRM page at 300 MB still took about 700 ms, and six dependent
statements up to 1,250. Everything below is `coldpage-bench replay --tls --nodes 2` on the reference
profile, at 120 pages a minute, with nodes, rig and client on a virtual machine with 8 cores. It was
noisy: one build's time between statements varied by a factor of two, and at times four. Times are in ms.

| Mean CRM page at 300 MB | Before | After (a) | Floor |
|---|---|---|---|
| Store waits | 242 to 282 | 188 to 197 | 172: the manifest, and then the takeover |
| CPU time of the statements | 341 to 354 | 256 to 281 | 110 of warm SQLite, and about 50 for scattered frames |
| HTTP, forwarding and client, for 419 statements | 146 to 170 | 147 to 167 | |

A profile gave zstd only 11% of the node's CPU time. Page faults and `madvise` took 14%, and disk
writes 9%. The first read of a frame took about 35 µs, of which 17 are decompression. Wrong guess: that
the planner runs for resident statements. It runs only at a miss.

## Changes

| Change | Gain |
|---|---|
| During a wake, a hydrated frame gets one cache entry, no stored copy and no disk write | 2,000 scattered pages: about 65 to 38 ms |
| Idle CPUs decode ahead of scans | One run each: statement CPU time 302 to 224, on a host that was slower in the first. A scan of 28,000 pages, with the row above: 364 to 737 down to 96 to 122 |
| Blocks go to disk after a minute, not a second | Disk writes 9% to 1% of the CPU time, with the first row |
| Pins end after 400 ms, and may take two thirds of the cache | Not measured alone |
| Used sections, and duplicates in the first second, for large databases | Six statements at 2 GB, median: 933 to 742 and 811 |
| A thread loads preloaded sections | Their CPU time at 2 GB: 98 to between 41 and 73 |
| Replies are evicted by their database's last use; large databases use larger requests | A visit: 55 to 46 requests, 38 to 31 MB. That build also had the rejected pause below |
| Dropping the caches ends the pause | Every slow page at 30 MB had been in the first 5 s, after the warm-up's herd. This changes the measurement, and no user's time |
| The end of an optional transfer reports no load | It had cancelled hydration 0, 0, 4 and 6 times in four runs |
| Backoff for a database that the caches keep evicting | 4 passes for 60 misses, on virtual time |

## Rejected

| Attempt | Result |
|---|---|
| Sections at the wake, instead of at the first later miss | Six statements at 2 GB: median 755 to 778, maximum 876 to 994. But a single lookup took 52 requests instead of 25, and the cold p99 rose |
| tcmalloc, jemalloc, huge pages | Before the first change, tcmalloc saved 15% of the CPU time. After it, nothing beyond the noise |
| Three transfer threads for hydration | Store waits of 190 to 258, against 205 and 220 |
| Polling a socket for 500 µs before blocking | One run: 0.16 ms between statements instead of 0.26, for about 40 ms of CPU a page. It needs a client that answers within that time, and would save a page of 23 statements 2 ms |
| A pause only after a second cancellation | A herd of 5 s on 200 MB/s: p95 263 to 293, against 241 to 291, and 224 to 233 without hydration |

Not tried: decoding ahead of index lookups that read under a quarter of a table's frames.

## Results

Ranges of three runs that alternate with 599f396. Other parts of the read path changed too. Every answer
was correct. [workloads.md](../tools/workload/README.md) has the scenarios; seed 3 served for tuning and for these runs.

| | Target | 599f396 | Now |
|---|---|---|---|
| CRM, cold, median; p90: 30 MB | 330; 500 | 316 to 368; 450 to 533 | 277 to 311; 403, 434, **509** |
| 300 MB | 550; 1,200 | 591 to 693; 1,456 to 1,949 | 533, **551, 611**; 690 to 1,043 |
| The same, preloaded: 30 MB | 260; 420 | 276 to 324; 398 to 473 | 250, **267, 278**; 364, 399, **457** |
| 300 MB | 500; 1,100 | 541 to 561; 1,245 to 1,527 | 442, 473, **525**; 747 to 1,064 |
| Six statements, cold, maximum of 25: 30 MB | 300 | 646 to 728 | 250, 268, **670** |
| 200 MB | 350 | 720 to 994 | **477 to 777** |
| 2 GB | 900 | 1,214 to 1,262 | **931 to 1,185** |
| The same, preloaded: 30 MB | 200 | 260 to 709 | 185 to 189 |
| 200 MB | 320 | 615 to 690 | 242, 271, **354** |
| 2 GB | 700 | 821 to 864 | **731 to 747** |
| Login, median: cold (a) | 300 | 278 to 298 | 281 to 293 |
| Preloaded (a) | 240 | 225 to 253 | 238 to **245** |
| A `sessions` visit: requests; MB | 35; 30 | 42 to 43; 27 | **49 to 53; 33 to 36** |
| Its later reads that need a round | | 5.5 to 5.9% | **10.5 to 13.7%** |
| Statements of over 100 pages within twice their warm CPU time, plus 17 µs a page (a) | All | 79 to 82% | **94 to 95%** |

(a) The build with sections at the wake, and without the backoff. Its series had cold maxima for six
statements of 214 to 269 at 30 MB, and 297 to 329 at 200 MB. Why 200 MB is now slower was not isolated;
the host was slower, and 599f396 took more CPU time too. Its CRM medians were 291 to 331 and 481 to 511
cold, and 280 to 289 and 485 to 539 preloaded.

Single queries at 2 GB (300 wakes, 3 nodes) took 77 to 80 requests and a p99 of 291 to 295, against 81 to
84 and 292 to 300 with 599f396, and 114 and 302 in one run of (a).

At 2 GB each statement still takes a round, and the wide ones get no duplicates.

Visits became worse. Build (a) had 46 to 47 requests, 31 to 32 MB and 7.4 to 8.4%. The next section has
the cause, and later figures.

## Eviction during visits

At 150 visits a minute on each node, 200 to 400 MB of unpinned replies are replaced within seconds. Each
transaction of a database from 600 MB made its replies, up to about 200 MB, the most recently used. That
evicted whole databases between two of their requests, and the disk had no copy for a minute. In two
logged runs a visit hydrated 27 and 29 MB instead of 23, and had 1.0 and 1.5 later misses instead of 0.5.
Load cancelled no hydration in them.

Three runs each in rotating order, two at a time on one machine, on the trace that served for tuning:

| A visit | Requests | MB | Later reads with a round, % | Node CPU |
|---|---|---|---|---|
| d0aa590 | 48.7, 50.0, 54.2 | 32.1, 33.5, 37.9 | 10.6, 10.2, 13.8 | 114 to 125 |
| Only whole databases refresh their replies, every 50 ms instead of 400 | 46.4, 45.4, 44.9 | 31.1, 31.1, 29.1 | 7.6, 7.8, 7.5 | 105 to 112 |
| Blocks go to disk after a second again | 46.2, 44.6, 46.9 | 28.7, 27.4, 28.7 | 6.9, 6.4, 6.3 | 116 to 124 |
| Both | 44.2, 43.2, 45.4 | 27.5, 28.1, 28.3 | 6.1, 5.5, 5.9 | 115 to 123 |
| d0aa590, in a second series | 48.3, 48.2, 49.0 | 32.6, 33.3, 32.3 | 11.3, 9.6, 11.0 | 103 to 108 |
| **e62613d**, in that series | 45.4, 44.5, 43.9 | 29.1, 28.3, 27.6 | 7.1, 5.4, 5.7 | 112 to 118 |

e62613d has both changes, and again writes the frames that a wake reads to disk. Without that copy, the
scan of another tenant could evict them.

| Other workloads | d0aa590 | e62613d |
|---|---|---|
| CRM at 30 MB, alternating: median; p90 | 325, 317, 309; 479, 432, 474 | 295, 340, 333; 573, 445, 488 |
| At 300 MB | 590, 564, 561; 845, 1,085, 1,318 | 544, 574, 570; 762, 1,378, 794 |
| Reference p99, 600 wakes on 4 nodes, not alternating | 245, 248, 257, 244 | 251, 241, 247 |

Single runs with early disk writes found no further gain:

| Attempt | Requests; MB; later reads with a round |
|---|---|
| Disk writes from the first transaction, and no backoff | 45.0; 28.0; 5.5% |
| Pins of one second, and no hydration of sections | 44.6; 28.9; 5.7% |
| No database refreshes its replies | 48.1; 28.2; 6.9% |
| None does once its blocks are on disk | 46.2; 28.2; 7.1% |

The target of 35 requests is still missed. A log of 45 had 5 for the manifest and boot hint, 14 for the copy
and hydration, 16 for frames (9 of them duplicates), 2 for sections, 4.6 PUTs and 3.3 for leases and
membership. The 3% of tenants from 600 MB send half of the requests for frames.

Not measured: a smaller copy, and how many unread blocks of active databases short visits now evict from disk.

## Warm reads

`warm-reads --tls --node-cpus 2 --class point_id,point_email --duration-s 4` gave 13,800 to 17,200 reads
a second for each core, and 15,100 to 19,600 with 599f396, rising with each run. An earlier series had
10,100 to 11,400 (a), against 9,500 to 11,000. The target is 22,000. Other single runs had
8,800 to 19,800. The kernel takes 54% of 84 µs: 19% wakes the client's virtual CPU, and 14% switches
threads. The rest of the profile is flat, except for 8% in `malloc`. An echo server takes 17 µs with a
thread for each connection, and 10 µs with epoll.

| Three alternating runs | Reads a second for each core |
|---|---|
| A thread for each connection | 8,800, 8,900, 12,500 |
| Handlers on the event loop's thread | 12,000, 14,500, 8,100 |
| The same with tcmalloc | 13,200, 14,800, 16,800 |

The prototype was dropped: it misses the target too, and a handler that blocks would stall every connection.
