# Memory and disk caches

## Problem

One node serves point queries and 2 GB scans from one memory limit, and a small disk has to keep the
metadata that makes a later wake take one round. These choices were made from the byte counts below;
the rejected options were not built unless stated.

## Memory

| Option | Outcome |
|---|---|
| One LRU list | A 2 GB scan passes 2.8 GB through a 256 MiB cache, and evicts every other tenant. |
| LRU with read-ahead in a second list | Frames that the scan has read are 3.4 times larger once decoded and more recently used, so they evict the read-ahead that it has not reached. |
| Four classes with shares, and one entry for a frame's stored and decoded bytes | Built first. A join that probes a 400 MB table at random needed 176 MB stored plus 400 MB decoded, evicted its own prefetch, and took over 60 s at one miss a row. |
| **Five classes: scanned 5%, read-ahead 25%, data 30%, metadata 30%, and decoded bytes 10%, evicted first** | Chosen. A class can fill an idle cache; eviction takes from the class furthest above its share. A scanned frame that is read three times for each of its pages moves to the data class. |
| Cache whole range replies | Gaps up to 128 KiB would stay in memory. Frames are copied out instead, about 6 kB each. |

Frames are decompressed on their first read, so that unread speculation costs no CPU. Those of wide
rounds are decompressed earlier: see [wide-reads.md](wide-reads.md).

## Disk

| Option | Outcome |
|---|---|
| One file for each entry | An `open`, `write` and `close`, and later an `unlink`, for each 6 kB frame. |
| **Append-only files, 32 to the capacity, evicted whole** | Chosen: one `pwritev` for up to 512 entries, 250 ms after the first, so that the query has ended. Writing each entry at once was 7% of a node's CPU. An entry that is read while it is in the oldest quarter is appended again. |
| Index every file at start-up | One `pread` for each frame: 17 million for a 100 GB cache. Only metadata files are indexed; frame files are deleted. |

Read-ahead is written to disk only when it is read, and at 1 MB/s for each database after the first
8 MB, so a scan evicts little there.

### Sections that no query has used yet

A wake with its boot hint on disk takes two rounds if its statement needs a section that no earlier
wake fetched. That affects only tenants of 80 MB or more. With 800 reference tenants and different
queries, 10% of wakes took two rounds after one earlier wake (p99 240 ms), and 5% after six (227 ms).

Fetching the other sections that the fleet's statements use, in the background after a wake, would add
2.2 requests and 0.42 MB to the mean wake (computed from 3,000 traces), and up to 20 MB to one. That
exceeds the limits of 20 requests and 1.5 MB, and helps only a tenant that wakes on the same node
again. Not built.

## Isolation among tenants

`coldpage-bench isolation`: 32 warm tenants fill most of a memory cache of 512 MiB, and eight clients of
a 2 GB tenant scan its two largest tables. One run each; the rows are cumulative.

| Change | MB that the warm tenants fetched again |
|---|---|
| Classes alone | 71 |
| Read-ahead that is read becomes data, and goes to disk, up to the rate above | 117 |
| A database with over an eighth of the cache as data replaces its own data | 12, and 173 |
| **The same for all classes together, above a third** | 14 |

The classes did not isolate. Concurrent scans read each frame several times, which promoted it to the
data class, and eight read-ahead windows alone are half of the cache. Nor did the disk cache hold what
was evicted: speculative frames never reached it, and the benchmark warms its tenants faster than the
disk queue accepts. The promotion shows its gain only with a slower start, as in
`tests/cluster/test_isolation.py`. The price of the share is that one large tenant on a full cache
gets more than a third only as the wakes of others replace the entries of idle ones.
