# How the benchmark measures

## Problem

A cold-start benchmark is easy to get wrong in the product's favor: a closed loop hides queueing,
a reused tenant has learned hints, a fast error lowers a percentile, and an unchecked answer can be
anything.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Load generator | A thread for each request; event loops | Event loops, with all timers armed before time zero. Starting 1,500 threads in one instant would add tens of milliseconds to a herd. The generator reports its own lag. |
| When to check answers | On arrival; after the run | After. Parsing a 200-row reply on the event loop would delay other tenants' timers. |
| Reference state for writes | A copy of the template for each tenant; a rolled-back transaction; an overlay | An in-memory overlay under stock SQLite. Copies of the reference workload would need over 300 GB, and transactions on a shared file would run one at a time and need write access. |
| Failed requests | Omit them; count their latency; count them as infinite | Infinite, so that refusing work cannot improve a percentile. |
| Requests for each wake | The node's header; the rig's counters | The rig's, read after the nodes finish their background work. The header misses hint uploads and flushes. |
| Aged tenants | Age each tenant; age the template and fork it | The template. A fork inherits the commit log and the overlay, and 100,000 commits on each of 3,000 tenants would take days. |

## Baselines

Both run stock SQLite in the benchmark process, with no HTTP hop to a node, which favors them. The
page baseline fetches page 1 once, although SQLite reads its header separately. The download
baseline fetches 2 MiB parts, compressed with zstd level 3, 192 at a time, and decompresses them in
parallel into memory. The sample is taken at even intervals from the first requests sorted by size
and class, and the ratios compare the same requests.

First run, on 60 of the first 750 wakes of `steady`, which include no 2 GB tenant:

| Design | p50 ms | Maximum ms | Requests | MB |
|---|---|---|---|---|
| One page per request | 1,830 | 31,839 | 49 | 0.2 |
| Whole download | 155 | 293 | 22 | 16.9 |
| Coldpage, all 750 wakes | 169 | 307 | 17 | 1.0 |

The download was expected to lose at every size, and does not: up to 200 MB it is one round. It
pays with 17 times the bytes, and here it had a node's whole bandwidth and 32 cores for two queries.
