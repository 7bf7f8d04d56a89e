# Memory of fetches and of idle databases

All runs are on a virtual machine with 8 cores. Unless stated, the node, the rig (`reference`) and the
clients share 2 of them.

## Fetches

Fetches reserved no memory. Concurrent wide reads evicted each other's unread frames, the node cleared
its whole cache every 50 ms near its limit, and nothing cancelled the requests of a client that had
left. Scans divided the read-ahead window by their number, which multiplied their requests.

Replies, unread frames and spills now each have a fair `ReservationQueue`. No call blocks on one: a
round waits in the queue, and its reader waits for a page. `frame_store_reservations.cc` states why
every wait ends. The window no longer depends on the number of scans.

| Case | Before | After |
|---|---|---|
| 24 scans of 100 MB, limit 256 MiB (3 runs) | 19.1 to 19.7 s, 16,000 GETs, peak 276 to 301 MiB | 8.6 to 9.2 s, 2,400 to 2,500 GETs, 238 to 246 MiB |
| The same on 0.1.0 | 18.5 to 21.2 s, 6,600 to 6,900 GETs, 285 to 300 MiB | |
| 5% of 1 GB through an index, limit 512 MiB; 271 MB stored | No answer in 60 s, 6,845 MB | 7.8 to 9.6 s, 414 to 428 MB |
| Queued reads 10 s after 60 clients left | 61,087 | 0 |
| 0.5% of 200 MB through an index, alone, limit 512 MiB | 319 ms (1 run) | 370 to 437 ms |

The last row is a cost: its 90 MB of replies no longer fit at once.

Sixty tenants each run that last query at once:

| Attempt, each with those above it | Seconds | Peak MiB | GB |
|---|---|---|---|
| Before | No answer in 60 | 1,043 | |
| Reservations; a spill after a request has paid 1.5 times for an object | 42 answers in 60 | 548 | 8.5 |
| The spill is decided before a batch is sent, and sooner under contention | 46 | 597 | 6.6 |
| Spills reserve disk space; concurrent plans share a limit for kept leaves | 39 to 45 | 448 to 458 | 5.1 to 5.6 |
| **Waiting spills count as contention** | 31 to 43 | 445 to 456 | 4.9 to 6.4 |

The fair queue interleaved 60 spills, so they evicted each other from the disk cache before any was
complete. Fragmentation was a wrong guess for the peak, which was 724 MiB with jemalloc: once pages
were on disk, each plan kept 4 MiB of leaves, and with them their frames. The last step's gain is
within the noise. The floor is 2.9 GB, one pass for each tenant. Merging a request's waiting rounds
could reach it without the disk, and was not tried.

In three alternating pairs of 400 reference wakes over TLS, on 3 nodes and 8 cores, p99 was 247, 256
and 252 ms before all changes on this page, and 247, 255 and 256 after. Warm reads were 10,500 to
11,400 a second for each core before, and 14,100 to 15,600 after. Nothing here explains that gain.

A request that ends normally lets its sent exact and whole-tree ranges finish, since cancelling a
transfer closes its connection.

## Tuning pragmas

SQLite fails a statement if its page cache or sorter cannot grow to `cache_size`, so a node lowers
that to 1/16 of a stream's memory. `temp_store` and `cache_spill` are ignored for the same reason.

## Idle databases

After 30 s a database loses its idle sessions and its snapshot, whose segments stay in the caches.
The figures are the heap in use less the memory cache, divided by the open tenants, of 30 MB each. They
include the node's fixed costs.

| Open tenants | Before | After |
|---|---|---|
| 600 | 331 kB | 63 kB |
| 2,085 | | 45 kB |

The index of the disk cache took about 256 bytes for each frame, in no account. It now has a limit.

## Allocators

Debian's jemalloc 5.3 and mimalloc 2.0.9 were preloaded with their defaults, in alternating runs. The
SQLite guard needs no change for either, since it leaves only SQLite's own code and listed string
functions. The first three columns precede hydration and the connection pool.

| Allocator | CPU ms a wake (TLS, 3 nodes, 8 cores) | Peak MB | Warm reads a second a core | Resident MiB, minutes 6 to 16 |
|---|---|---|---|---|
| **glibc** | 36.0, 28.5, 29.7 | 227 to 236 | 12,200, 15,500, 24,400 | 513 to 637 |
| jemalloc | 32.3, 28.5, 27.3 | 275 to 298 | 18,200, 12,000, 20,000 | 581 to 595 |
| mimalloc | 31.2, 29.1, 30.7 | 273 to 291 | 16,500, 15,200, 19,600 | 574 to 592 |

No gain in CPU time exceeds the noise, which is a factor of two for warm reads, and both peak about
20% higher. glibc stays.

The last column is a soak of 8 wakes a second on 2,500 tenants, with a limit of 1 GiB. No allocator
shows a trend, and the heap in use less the cache stayed between 228 and 241 MB. glibc's range is the
sawtooth of `malloc_trim`. Ten minutes cannot resolve 1% an hour.

## A fragmented heap

The runs above were too short or too light. After 30 s of overload, with a heap of 1.7 GB, glibc's `malloc` and `free`
took 30% of a node's CPU time. With 560 wakes a second offered to 2 CPUs for 40 s, one run each:

| Allocator | Answers a second | Peak MB, limit 2 GiB |
|---|---|---|
| glibc, on another machine of the same kind | 203 | 1,446 |
| tcmalloc | 281 | 1,597 |
| mimalloc | 302 | 2,440 |
| **jemalloc** | 353 | 1,969 |

`coldpage` now links jemalloc, with 4 arenas, and purges it where it trimmed the heap. The library and sanitized builds
do not. In a herd, or at 130 wakes a second for 15 s, no gain exceeds the noise. The sixty wide reads above peaked
at 480 MiB of 512.

A soak ran sessions with writes, 4 new tenants a second, over TLS, with a limit of 2 GiB. Other benchmarks shared
the machine.

| Build | Mean anonymous resident MiB |
|---|---|
| 599f396, for each 10 minutes of an hour | 927, 1,001, 990, 1,006, 1,016, 1,017 |
| With jemalloc, for each 5 minutes | 827, 945, 1,017, 1,034, 1,058, 1,062, 1,048, 1,046 |

From minute 10, the first row grows by about 2% an hour, and its two-minute means vary by 3%. Neither run can
resolve 1% an hour.
