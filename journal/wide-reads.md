# Statements that read thousands of pages

## Decision

A wide round uses every transfer thread and the connection pool. Workers on idle CPUs copy its frames
into the cache, and decompress them in SQLite's read order while other ranges are still in flight.

## Problem

The bound of such a statement is two rounds, its stored bytes at the node's bandwidth, and SQLite's warm
time. Two cases show what stood in the way: 4,000 wide rows behind an index, which are spread over 80 MB
of frames, and a scan of 34 MB. In a new process over TLS, they took 859 and 504 ms.

- Scans ran on the one thread for bulk transfers, which has no pool. Handshakes and decryption were a
  third of the CPU time of the first case, all on that thread.
- SQLite waits for the first late range, and then decompressed nearly everything by itself.
- The transfer thread copied and cached each frame.

## Design

- A reply of more than 32 frames goes to a worker. A smaller one costs less than the handoff.
- Frames are decoded in batches of 64 KiB, nearest to SQLite's last read first. A worker starts at the
  end of its batch, so that a reader that catches up does not decode the same frames in step with it.
  A reader that waits for a range acts as a worker.
- Decoded frames go to the cache, which limits their memory and cleans up after an abandoned scan. The
  window is a third of the cache's free bytes, or 1/64 of a full cache.
- Speculative frames are decoded only after SQLite has read most of one batch. A few lookups in a whole
  tree therefore cost no decompression.
- Workers exist only while a CPU runs no request, and a database has at most six. On a busy node the
  transfer thread and the reader do the work, as before.
- A round of more than 4 MiB is cached as read-ahead whatever its priority, so it neither evicts the
  data of other tenants nor competes with disk writes.

Not built: keeping slices of the reply instead of copies. One hot frame would keep a megabyte in memory
that the cache does not count.

## Measurements

`coldpage explain` in a new process on 4 CPUs, over TLS, with the rig on 4 others. Medians and ranges of
seven runs, in ms. The rows are cumulative; the first three alternated on one machine, and the others are
from two more of the same kind.

| Change | Wide rows | Scan |
|---|---|---|
| None | 859 (765 to 1,010) | 504 (477 to 537) |
| Workers | 732 (676 to 821) | 480 (431 to 524) |
| Ranges by cost ([cost-model.md](cost-model.md)), and no bulk thread | 556 (488 to 633) | 426 (417 to 477) |
| Whole ranges in one round, 4 transfer threads with open connections, and the two changes below | 369 (334 to 397) | 287 (273 to 330) |
| The planner prices decompression, and other later changes | 311 (274 to 335) | 273 (237 to 305) |

The first workers took the cache's lock twice for each frame, and a profile showed as much time in futex
wake-ups as in zstd. They now take it once for each batch. In the CLI, they also waited for each other's
`mprotect` calls, so its heaps now grow in steps of 4 MiB. Neither change was timed alone.

After the last reply, the scan still needs about 30 ms, which is about the time of SQLite on cached frames.

A scan of 711 MB in the same setup took 5.5 to 5.6 s, against 8.8 to 9.4 s before (three runs each).

On a node with 4 CPUs, 16 heavy statements of two real applications read up to 28,000 pages. The medians
of three runs were 259 to 360 ms for 13 of them. The others took 480, 571 and 1,215 ms, of which warm
SQLite needs 14, 106 and 738 ms. Why the first two stay so far from their bounds was not found.

## Extents

A cold scan of 49 MB in a notes application took 420 to 450 ms of a node's CPU time, hydration included. Each of its 6,000 frames had
two cache entries and about seven allocations, and a page's location was computed up to six times.

An extent is up to 64 KiB of frames from one reply, in read order. It is one cache entry, which the key of each frame names as an alias.
Its pages are decoded into one buffer, which is a second entry. A scan that no worker is ahead of decodes the rest of an extent itself, and a
lookup decodes only its frame. Single frames and hydrated ones are extents too, so three kinds of entry became one.

Units of 1 MB were not built. One hot frame would keep a megabyte, and a frame is readable only once its unit is cached. At 64 KiB, 95% of
the entries are already gone.

The table has 40 wakes of such scans for each run, on one node that shares 4 CPUs with the rig, on a machine with a load average of 50 to 70.
Times are medians in ms. The runs did not alternate, and differences under 15 ms are noise.

| Version | From round 1 to the last request | Round 2 | After the last reply | Total | Node CPU |
|---|---|---|---|---|---|
| Before, under a profiler; two runs | 29 | 155 | 44 | 296, 320 | 417, 454 |
| Extents, likewise | 21 | 155 | 29 | 285 | 366 |
| **And one lookup of a page's location**, without the profiler | 18 | 156 | 27 | 280 | 295 |
| A decoding window of 1/12 of a full cache; not kept | 22 | 156 | 24 | 291 | 340 |
| The same, and duplicates at a third of their price; not kept | 27 | 147 | 42 | 309 | 388 |

Round 1 takes 78 ms at the median and 120 at p90. Round 2 is the slowest of about 30 single requests, and the transfer of a megabyte. So
the floor of such a scan is about 250 ms at the median and 290 at p90. Duplicates shorten round 2, but on 4 CPUs their bytes cost more than that.

Wrong guess: that hydration delays these scans. In 200 first statements of two applications, 8 took over 300 ms with it and 8 without, and
the p99 was 340 against 336 ms. It already starts after a wide first statement, so it was not changed. Putting the scanned table into the
hydration copy was not built: a writer cannot tell it from another table of the same size.

Wrong guess: that a scan's overflow pages should go in its first batch. The planner requests the leaves first, and the overflow pages up to 25 ms later. With one batch, the medians
of three such statements were 286, 296 and 301 ms instead of 257, 275 and 278, in three alternating runs of 24 wakes. The first request left later, and
the hydration copy had delivered fewer of the pages. A decoding window of a tenth of the cache again gained nothing: 37 ms after the last reply, against 33.

### Results

Commit 5195336, which also has other changes, alternated with bbfabad7 on 4 CPUs that nodes, rig and client shared. The machine's load average was 50 to 80.
No answer was wrong or refused. A p99 is the second or third slowest wake, except on one core.

| Case | Before | After |
|---|---|---|
| 250 first statements of two applications, p99 ms | 404, 339, 429 | 371, 381, 333 |
| Their node CPU time for each wake | 98, 90, 108 | 88, 83, 94 |
| 150 tenants of 2 GB, p99 | 306, 310 | 317, 309 |
| 130 wakes a second on one core, p99 | 311, 303, 304 | 307, 482, 317, 302 |

So the CPU time fell by a tenth, and a gain at p99 does not show. The cause of the 482 ms was not found.

At 2 GB, the slowest wakes are joins with about 30 requests in round 1 and 87 in round 2, which often gets one copy. Three copies in both rounds
would give about 275 ms at p99, by calculation. In single runs, duplicates at a third of their price gave 298 ms against 330, for 20% more
requests, and 900 connections gave 316. Neither was kept.

## The bytes of the largest scan

`SELECT count(*) FROM notes WHERE body LIKE ?` on 2 GB downloads 582.5 MB. SQLite reads 356,432 pages, or 1,460 MB, which are stored in 581.6 MB.
So nothing is fetched in vain, and 100 MB/s cannot deliver it in 5 s. On an idle link, extents took it from 4.4 to 4.6 s to 4.0 to 4.2 s, in three alternating runs.

Only another stored format would have fewer bytes. These figures are for 8 MB of that table's leaves:

| Frames | Ratio | The scan, MB | Decoding, MB/s |
|---|---|---|---|
| **8 KiB, level 4** | 2.51 | 582 | 525 |
| 8 KiB, level 19 | 2.62 | 557 | 588 |
| 1 MiB, level 4 | 3.08 | 474 | 1,222 |
| 1 MiB, level 19 | 3.52 | 415 | 1,257 |

Large frames would make each lookup read 340 kB. A [dictionary](frame-size.md#not-built) for each table is the remaining option, and was not built.

## Concurrent scans on a small node

The first version let each scan request a fifth of the cache, and at least 8 MiB, with duplicates. Before,
the limits of the speculative class had throttled such scans. The table is for 24 tenants that each scan
70 MB, on a node with a memory limit of 256 MiB and 32 shared CPUs.

| Version | Time, s | GB fetched | GETs | CPU, s | Peak MiB |
|---|---|---|---|---|---|
| Before this design, two runs | 6.0, 7.3 | 1.9 | 2,800 | 11, 17 | 235 |
| First version | No answer in 20 | 6.5 | 20,500 | 44 | 359 |
| **Equal shares for the scans of the last second, first batch and duplicates included** | 7.0 to 7.5 | 1.7 to 1.8 | 12,400 | 39 to 41 | 224 |
| The same, with read-ahead batches of up to a whole window | 7.1 to 7.3 | 2.2 to 2.5 | 6,800 to 8,100 | 51 to 56 | 234 |
| Those batches, and shares only among scans with a request in flight | 8.6 | 4.2 | 10,900 | 80 | 291 |

The windows are then half a megabyte, which explains the requests. A fifth of the CPU time is kernel
wake-ups. Wrong guess: that the workers cause those. Without workers during many scans, the CPU time
was still 37 to 41 s.
