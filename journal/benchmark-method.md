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

## Pages, labels and continuous sizes

One percentile over all requests mixes extra rounds with statements that read thousands of pages,
so the report splits them at 500 pages. The count omits the schema's pages, or a large schema would
move requests out of the group with the stricter target. It is measured after the replay, on a new
connection for each request. Labels are ranked by their median on one template, since each has only
a few samples.

Seven fixed sizes can hide a cost that starts just above one of them. `--templates N` takes one
random size from each of N log-spaced intervals. Drawing the sizes from the tenant distribution
would leave the largest 0.7% without a template in most runs. The range is still 5 MB to 2 GB, so
the smallest tenants are larger than before and the largest smaller: it does not replace a run on
2 GB tenants.

## The rig's own TLS

The rig was left unchanged: on open connections, and with its default of four threads on 8 cores,
TLS adds 1 to 2 ms to a fetch of 80 MB in up to 80 ranges. It does limit a fetch on two threads, or
one that opens many connections.

A minimal client fetched 80 MB in equal parallel ranges, with a fixed delay of 40 ms, on an idle
8-core AMD EPYC. The profile allows 104 ms, and 114 ms on new connections. Medians of 15, in ms,
with the maximum in parentheses:

| Connections | Plain, 4 threads | TLS, 4 threads | TLS, 2 threads | TLS, 8 threads | Rig CPU, plain and TLS |
|---|---|---|---|---|---|
| 20 open | 105 (106) | 105 (111) | 124 (148) | | 78, 184 |
| 80 open | 105 (107) | 107 (110) | 132 (157) | 107 (111) | 109, 226 |
| 320 open | 104 (105) | 118 (126) | 161 (178) | 116 (122) | 126, 324 |
| 80 new | 115 (115) | 202 (208) | | 170 (178) | 118, 499 |
| 320 new | 116 (118) | 501 (523) | | 423 (450) | 163, 1,478 |

A handshake costs the rig 3.5 ms of CPU, most of it in libcrypto. The RSA signature was the suspect,
but a P-256 certificate was no faster (243 and 498 ms). A node that scanned 80 MB opened 5
connections a wake for its 93 requests, so its median falls under the rows for open connections.
