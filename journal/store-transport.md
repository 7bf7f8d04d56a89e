# The store transport

## Problem

The [libcurl client](connection-pool.md) tied each connection to one thread, took the most recently
used one, and connected to the first address only. So handshakes stalled transfers, most of the pool
expired and was replaced every 14 s, and one hung address stopped the node. At 25 wakes a second on 8
nodes, a wake over TLS opened 5 connections and took 46 ms of CPU time.

## Method

`coldpage-bench replay --tls --nodes 8` on the reference workload (seed 3), without hydration, on a
virtual machine with 8 cores, unless stated. No answer was wrong. Its host was shared: the CPU time of
one build varied from 21 to 36 ms a wake within 15 minutes, so only adjacent or simultaneous runs can
be compared. Its OpenSSL prefers P-384, so a handshake takes about 4 ms.

## Three clients

- **Old:** 10f883e.
- **Tuned libcurl:** f0dead6. It reuses its handles, and requests earn its spare connections.
- **New, chosen:** b3906f3. Beast's parser on epoll and OpenSSL, with one pool for all threads.

| Runs | Client | p99 ms | New connections a wake | CPU ms a wake |
|---|---|---|---|---|
| `reference`, alternating, busy host | Old | 2,518, 916, 340 | 4.5, 4.6, 4.4 | 79, 75, 68 |
| | New | 304, 280, 260 | 0.12, 0.23, 0.08 | 36, 35, 27 |
| `reference`, 600 wakes, quieter host | Old | 252 | 5.0 | 46 |
| | New, with the first growth policy below | 262 | 0.42 | 19 |
| `reference`, simultaneous, busy host | Tuned libcurl | 278 | 0.50 | 40 |
| | New | 271 | 0.25 | 35 |
| `realistic`, simultaneous | Tuned libcurl | 278 | 0.90 | 29 |
| | New | 257 | 0.57 | 20 |
| `realistic`, 500 wakes | Old | 449 | 10.4 | 67 |
| `realistic`, 4 nodes, one of 8 addresses hangs for about 12 s | Old; a lease expired | 13,844 | 13.9 | |
| | New; 9 requests went to that address | 266 | 0.44 | |
| `reference`, 32 cores, seed 5, tenants of up to 200 MB | New | 260, 251 | 0.68, 0.55 | 17, 15 |

Most of the gain in CPU time comes from the pool's policy, which libcurl can share. It cannot run a
handshake on another thread, choose the connection of a request, or avoid an address. An earlier test
found Beast twice as costly as libcurl for large TLS replies. It used Asio's TLS stream; the new client
calls `SSL_read` into the reply's buffer.

## Mechanisms

| Change | Without | With |
|---|---|---|
| Reads take the least recently used connection (`realistic`, one run) | p99 296 ms, 1.12 connections | 263 ms, 0.48 |
| `SO_RCVLOWAT`, for one wake-up in each 256 KiB (4 nodes, simultaneous runs) | 33.4, 30.3, 29.8 ms of CPU | 30.8, 28.7, 28.4 |
| 16 consecutive requests for each thread (the same) | 32.3, 29.3, 29.3 | 30.8, 28.7, 28.4 |
| Session resumption (consecutive runs) | 15.6 | 17.8, 19.2 |

Consecutive runs had first suggested that `SO_RCVLOWAT` and the batches cost time. That was the host's
variation, which also hides any gain of resumption. A resumed TLS 1.3 handshake still does its key
exchange, which is most of its cost with P-384.

The first policy grew the pool only by one connection for each 64 requests. That was too slow: wakes of
2 GB tenants sent 69 requests instead of 94, and lookups in a herd took 620 ms at p99 instead of 322.
One for each 24 gave a p99 of 248 ms with 0.68 connections a wake. Now the budget starts full, and the
pool's target is the number of requests in about the last 10 s.

Replies have no buffer pool of their own. Nodes and the CLI raise malloc's mmap threshold, so freed
buffers are already reused, and size classes would enlarge those that the cache keeps. Not measured.

## Saturated nodes

On 32 cores, with seed 5 and tenants of up to 200 MB, in alternating runs:

| Load | Client | p99 ms | New connections | CPU ms |
|---|---|---|---|---|
| 130 wakes a second on one core for 10 s | Old | 552, 672 | 0.17, 0.16 | 8.3, 8.0 |
| | New | 1,248, 1,294, 925 | 0.24, 0.21, 0.16 | 7.4, 7.7, 6.9 |
| A herd on 16 nodes of 2 CPUs | Old | 1,282, 1,084 | 1.3, 0.7 | 22, 17 |
| | New | 1,306, 1,375, 1,394 | 1.5, 1.4, 1.6 | 19, 20, 20 |

Both loads saturate the CPUs. In the herd a node opens 140 connections, a quarter of its CPU time by
calculation. Coldpage still leaves the key exchange group to the system's configuration.

Transfers on a saturated node hold their connections longer, which opens more, which takes more CPU
time. The connector therefore pauses for 8 times as long as a handshake has waited for a CPU. A low
thread priority was not tried, because that thread holds locks of the pool and of malloc.

| 8 cores, alternating | Pause | p50 ms | p99 ms | New connections |
|---|---|---|---|---|
| A herd of 280 on 3 nodes of 2 CPUs | No | 703, 786, 616 | 1,048, 1,032, 981 | 1.9, 1.7, 1.5 |
| | Yes | 599, 512, 542 | 923, 784, 1,185 | 0.7, 0.7, 1.1 |
| 83 wakes a second on one core | No | 202, 214, 191 | 334, 1,231, 265 | 0.07, 0.21, 0.09 |
| | Yes | 212, 199, 252 | 526, 331, 936 | 0.07, 0.06, 0.08 |

The runs on 32 cores were not repeated with it. A node first had three handshake threads, for which a
limit of 40 threads had no room. With one, and the pause, p99 at 25 wakes a second was 253 and 251 ms on
`reference` (0.27 and 0.45 connections a wake), and 255 and 269 ms on `realistic` (0.73 and 0.78).

## Ports

200 nodes on one host served 15,000 wakes a minute without TLS, with at most 13,900 sockets to the rig.
p99 was 246 and 248 ms on 32 cores, and 393 ms on 8, which the load saturated.

## Profile

Shares of a node's CPU time, from `perf record`:

| | 3 wakes a second (18 ms) | 104 a second on one core (11 ms) |
|---|---|---|
| Transfer threads, callbacks included | 46% | 32% |
| Of which the kernel; of which page faults | 19%; 3% | 19%; 12% |
| Of which OpenSSL, about half in AES-GCM | 13% | 5% |
| Handshake threads | 11% | 7% |
| Other threads | 43% | 61% |
| Of which disk cache writes; page faults | 5%; 3% | 17%; 13% |

At the low rate the transfer threads take 8 ms, twice the 3.9 ms of a minimal client that replays the
same requests into one buffer. The profile is flat. Signing now fetches its algorithms once, which was
not measured alone.

## Later changes

[herd.md](herd.md#connections-before-the-herd-and-shared-step-counts) replaces the connector's pause, and lets the pool
grow further.

`coldpage-bench commits --tls --warm` on a 30 MB tenant, with flushes and compactions: 5,000 commits on `instant` took
1.5 ms of node CPU time each on an otherwise idle machine (one run, 78a7234). Beside a soak they took 4.1, 3.1 and 2.4 ms,
and 3.7, 3.4 and 2.6 for 599f396. At 40 commits a second on `reference`, with the node's idle work and the growth
of its pool, they took 3.4 ms.
