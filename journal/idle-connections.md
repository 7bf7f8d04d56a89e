# Ready connections on an idle node

## Problem

A herd of 7.5 wakes on a node sends 100 to 250 requests at once if it uses small gaps and two copies. The
[pool](store-transport.md) held only what recent requests kept open. On an idle node those are the lease polls, so
it had 87 connections on `reference` and 36 on `realistic`. Each further request waits for a handshake of about 3 ms
of CPU time on one thread, or the fetch scheduler omits its duplicate.

## What stores do with idle connections

| Store | Idle timeout | Source |
|---|---|---|
| Amazon S3 | About 5 s, and 100 requests a connection | ClickHouse pull request 62249, AWSCore.jl issue 35, and aws-sdk-java-v2 issue 1122 |
| | 20 s | Vector pull request 9703, and aws-sdk-android-samples issue 250 |
| MinIO | 30 s between requests, and 30 s for a request head | `DefaultIdleTimeout` and `DefaultReadHeaderTimeout` in its `internal/http/server.go` |
| The rig | 20 s, and 6 s on `realistic`. The time counts from the accept if no request came | `tools/store/http_connection.cc` |

No source was found for an S3 connection that never sent a request, or for session resumption on S3, and neither was
tested. So the pool assumes no timeout. The rig's `reference` is at the kind end of the reports, and `realistic` is
1 s above the other end. The rig also resumes sessions.

## Options

| Option | Result |
|---|---|
| Keep-alive GETs | 12 a second on each of 200 nodes cost $2,500 a month, and four times that with a timeout of 5 s. Not built. |
| Replace a connection once it has expired | A burst uses all connections together, so they expire together, and the pool is small until it has refilled. Not built. |
| Replace the oldest at a constant rate | It also runs while requests keep the pool open. Not built. |
| **Replace each as late as a peak rate allows** | Chosen. Every 200 ms, `RenewalSchedule` counts the renewals that cannot wait, at twice the mean rate. A node with a wide round every 5 s needs none. |
| Select X25519 | `openssl speed` gives 0.03 ms for its key agreement, and 0.66 ms for P-384. It is OpenSSL's default, so this would only override an administrator. Not built. |
| Resume without a key exchange | It gives up forward secrecy. Not built. |

The schedule replaces the budget that requests earned, the count of recent requests and the growth factor.

**The timeout is measured.** If the server has closed an idle connection, the pool expires its own 0.6 s before the longest
idle time that it sees. The longest one counts, so one early close changes little. From then on the server closes none, and a longer
timeout, as after a restart of the store, would stay unknown. So one expired connection stays open and unused until the server closes it.
Raising the limit by trial would have let requests cross the server's close.

**The limit is CPU time**, because handshakes differ several times in cost. 5% of a core on 200 nodes is $265 a month at an assumed
$26.50 a core.

**A refused connection stops renewals for 15 s.** A store that is down then gets a few attempts in that time, and one that
limits connections gets the unused ones back.

## An idle node

One node over TLS with P-384, for 45 s after 30 s without clients. One run each, simultaneously, on a busy host.

| Profile | Pool | Open connections: least, mean | Handshakes a second | CPU ms a second | Anonymous memory, MB | Requests a second |
|---|---|---|---|---|---|---|
| `reference` | Old | 79, 87 | 0.3 | 7 | 7.4 | 6.3 |
| | New | 258, 263 | 11.5 | 44 | 11.1 | 6.3 |
| `realistic` | Old | 36, 36 | 0.0 | 6 | 7.5 | 6.4 |
| | New | 110, 129 | 17.9 | 57 | 8.8 | 6.4 |

The floor on `reference` is 256 / 15 s less 6.3 polls, or 10.8 handshakes a second. On `realistic` the CPU limit binds: 256 connections
need about 45 handshakes a second, so each would have to take under 1.1 ms. Over four fifths of the connector's time is in libcrypto.

## Herds

`coldpage-bench herd WORKLOAD --tls --nodes 2 --node-arg=--threads=2 --warm-up 60`, with the rig and both nodes on 4 CPUs of a busy host.
Each row is one pair of runs with interleaved herds, so p99 is about the slowest two wakes. Scans are omitted. No answer was wrong or refused.
The second scheduler is a draft of the one that hedges while only the link is full.

| Scheduler | Schema | Idle s | Wakes | p95 ms: old, new | p99 ms | Requests a wake | New connections a wake |
|---|---|---|---|---|---|---|---|
| Few requests in a herd | Reference | 15 | 110 | 418, 402 | 545, 458 | 10.6, 10.9 | 0.07, 0.11 |
| | Reference | 60 | 57 | 465, 471 | 487, 533 | 12.5, 12.8 | 0.08, 0.07 |
| | Wide | 15 | 84 | 410, 364 | 471, 457 | 11.3, 11.1 | 0.39, 0.10 |
| Small gaps and duplicates | Reference | 15 | 110 | 349, 307 | 400, 349 | 19.9, 21.4 | 0.97, 0.32 |
| | Wide | 15 | 114 | 370, 322 | 411, 379 | 18.2, 22.9 | 0.23, 0.16 |
| | Wide | 60 | 70 | 403, 299 | 512, 340 | 15.6, 22.6 | 0.23, 0.08 |

So the pool alone gains little. It lets the scheduler send its duplicates.

## Other loads

At 6 wakes a second on 2 nodes, in one simultaneous pair, p99 was 267 ms with the old pool and 264 with the new one, and 295 and 296 on `realistic`.

The first version opened 64 connections at the start, and grew at the peak rate. With about 125 wakes a second on one core from a node's first
seconds, it was slower. A saturated node renews nothing, so its pool had probably stayed small. Now a node opens all at its start, and connections in use
count toward the peak rate. The runs above precede that change.

| Alternating, p99 ms; the host was busier for the second row | Old | New |
|---|---|---|
| Gradual start | 327, 314, 323 | 418, 336, 321 |
| Full start | 485, 477, 425 | 361, 448, 415 |

## Waves

An idle node on `reference` opened 10.0 connections a second for a minute, which is the floor, and used 4.9% of a core with P-384. The rig used as much.
The renewals come in waves of 28 a second, for 5 s in every 15 s. Nodes that start together stay in phase, so 45 of them and the rig need
about 11 CPUs during a wave if they share a machine. On a machine of its own, a node needs about an eighth of a core then, so the schedule is unchanged.
