# The test rig

## Problem

Every latency figure depends on the store's delay distribution, and the 300 ms target leaves about
17 ms after two rounds. The rig therefore must add well under a millisecond, at 5,000 MB/s, with
thousands of requests in flight, and with 2 million tenants stored. MinIO and SeaweedFS have no
delay model, differ from S3 on conditional writes (MinIO creates a missing key under `If-Match`;
SeaweedFS queued 32 contending writers for over 90 s), and copy bytes for CopyObject.

## Storage

| Option | Result |
|---|---|
| A file or hard link for each key | Not built: 15 million inodes, and ext4 allows 65,000 links to one file. |
| `std::map<std::string, Entry>` | Not built: about 176 bytes a key by its layout, 2.6 GB. |
| LMDB | Not built: keys are limited to 511 bytes, and a page fault could stall a network thread. |
| Prefix-compressed blocks in memory, an append-only log, one data file | Chosen. |

Measured through `ObjectStorage` on one thread of a loaded machine, with 2 million tenants, 15
million keys and a distinct 440-byte manifest each: 804 MB resident, 6 µs a write, 5 µs a lookup,
a 1.4 GB log, and 39 s to restart. Overwritten extents are reused by best fit, so no compaction
competes with a measurement. The log is rewritten when half of it is obsolete; writes wait for that.

Forking 4,200 tenants of the reference workload made 126 GB of objects in 1.3 GB of disk, which is
the size of the seven imports.

## Bandwidth

A token bucket serves slices in arrival order. Behind 5,000 busy connections with 64 KiB slices, a
4 KB reply would wait 65 ms, where TCP flows that share a link would give it 4 ms. That would have
exaggerated the effect of scans on point queries, so it was not built. An equal share for each
transfer fails the other way: one node with 1,000 transfers is held to 1,250 MB/s, yet would cut
every other transfer to 5 MB/s. The rig computes max-min fair rates for each slice.

| Load (`wrk`, loopback) | Expected | Measured |
|---|---|---|
| One 80 MB object | 889 ms after the first byte | 889 ms |
| 400 connections, 16 nodes, 8 MB objects | 5,000 MB/s | 5,030 MB/s, on 4.8 cores |
| `instant`, 8 MB objects | | 11,000 MB/s |
| `instant`, 4 kB objects | | 218,000 requests/s |

## Timing error

| Load, on 32 cores | Expected p50, p99 | Measured |
|---|---|---|
| 2,000 connections, 20,000 requests/s, idle machine | 95.0, 148.9 ms | 95.1, 149.1 ms |
| The same with a fixed delay, and 41 runnable threads of other programs | 100, 100 ms | 100.8, 110.6 ms |
| 19,900 connections, fixed delay, 35 runnable threads | 1,000, 1,000 ms | 1,020, 1,110 ms |
| 19,900 connections, `reference`, which asks for 209,000 requests/s | 95, 149 ms | 153, 282 ms at 74,000 requests/s |

The rig is never early, and it is late when it lacks a CPU. A measurement needs idle cores for it.

## One process, no shards

An S3 client has one endpoint, and nodes read each other's leases and any tenant's objects, so
shards would need either a proxy, which carries the same bytes, or routing in the product. The
heaviest planned load, 15,000 wakes a minute at 20 requests and 1.5 MB, is 5,000 requests/s and
375 MB/s, a tenth or less of what one process serves. The remaining limit is descriptors: with a
hard limit of 20,000, 200 nodes can keep 100 connections each, and 1,000 nodes only 20.

## Accepts and handshakes

On a virtual machine with 8 cores, one client opened 4,000 connections in 0.15 to 0.17 s, and had read
all their replies 8 ms later. So the rig's one accept thread takes at least 24,000 connections a second.
A full TLS handshake (RSA-2048, P-384; `openssl s_time`) cost the rig 2.4 to 3.0 ms of CPU time. In about
3.5 s, 1, 2 and 4 threads finished 1,427, 2,561 and 4,153, the last with all 8 cores busy.

A herd over TLS opens about 2,300 connections: 0.1 s of accepts, and 0.4 s on each of 16 threads. Each
of 16 nodes needs about 0.55 s for its side on its one handshake thread, so the rig is not the limit if
it has a core for each node. With fewer, it is.
