# The HTTP client and its connection pool

This page describes the first client, on libcurl.
[store-transport.md](store-transport.md) describes its replacement.

## Client

Client CPU for one ranged GET on 256 open connections, in microseconds:

| Client | 64 KiB | 1 MiB | 64 KiB, TLS | 1 MiB, TLS |
|---|---|---|---|---|
| libcurl 7.88 multi | 94 | 624 | 145 | 1,006 |
| Boost.Beast 1.81 | 62 | 464 | 172 | 2,369 |

Production uses TLS, so the client is libcurl. Its own SigV4 signs several valid requests wrongly, so
`RequestSigner` does that. Its default CA directory costs 35 to 44 ms a connection, against 5 to 7 ms
with only a bundle.

The whole path (scheduler, signing, libcurl, new buffers) costs 80 µs for 4 KiB, 94 µs for 64 KiB and
1.2 ms for 1 MiB; with TLS 61 µs, 141 µs and 2.0 ms. Bulk transfers have a second thread: 555 MB/s
down and 264 MB/s up on the `reference` profile, and 375 and 253 MB/s over TLS on `instant`. These
are stored (compressed) bytes. All figures below are from a shared 32-core machine under heavy load,
one run each unless a range is given.

## Problem

A new connection costs a handshake on the critical path, and each cancelled duplicate closes one.
Requests that only warm connections would count against the request budget.

## Options

- Connected sockets passed to libcurl hide the TCP handshake but not the TLS one. Not built.
- `CURLOPT_CONNECT_ONLY` connections are not reused, and a transfer that a callback aborts closes its
  connection. Not built.
- Chosen: a transfer that connects and then fails to compose its request, because its
  `If-Modified-Since` time has no calendar form. libcurl keeps the connection, TLS included, and sends
  nothing. No documentation promises this, so `ReplenishesPoolWithoutRequests` checks it. If it
  changed, the pool would send unsigned GETs, and pause for a second after each batch.

| Measure | No pool | Pool |
|---|---|---|
| First round of 24 GETs over TLS, `instant`, 3 runs | 115 to 125 ms | 4 to 5 ms |
| Two-round queries, `reference`, p50 / p99 | 195 / 277 ms | 186 / 261 ms |

The first version opened 8 connections every 10 ms, about the rate at which 100 queries a second
closed them. p99 was 274 ms (283 without a pool); the limit is now 32.

## Cancel or drain

Without TLS, duplicates above 16 KiB are cancelled: a query then receives 0.6 MB instead of 1.3 MB,
and opens 8 connections. With TLS the first guess was 64 KiB, and it was wrong. At 20 concurrent
queries the handshakes saturated the transfer thread:

| TLS, drain up to | p50 / p99 ms | CPU a query | New connections a query | MB a query |
|---|---|---|---|---|
| 64 KiB | 377 / 1,013 | 18.8 ms | 4.5 | 1.1 |
| 512 KiB | 187 / 295 | 5.9 ms | 0.1 | 1.3 |

A handshake cost about 4 ms, over half of it in elliptic curve multiplication: the test machine's
OpenSSL configuration prefers P-384. Coldpage leaves the choice of curves to the system. The pool
starts one TLS handshake every 10 ms, so that transfers run in between. Under this steady load TLS
without a pool was better (184 / 279 ms), probably because handshakes still share the transfer
thread.

## Handshakes of wide rounds

On idle cores, TLS had the median of plain HTTP and a p99 of 392 ms. Cancellation was the suspected
cause, but wakes opened only 0.7 connections each. The slow wakes came in clusters, each after a wide
round: 96 ranges sent three times needed about 200 new connections, and their handshakes stalled
every transfer of the node for 300 ms.

- Over TLS a round now sends duplicates only on idle connections, plus 4 new ones, so that a process
  without a pool can still hedge round 1.
- The pool grows to 6 idle connections for each transfer in flight. That came earlier, with a limit
  of 192, and was measured only together with other changes ([hedging.md](hedging.md#wide-rounds)).
  One round is too short for many handshakes, so the pool now keeps its size, up to 256, for 30 s.

Together with the new hedging prices, these took p99 from 392 to 254 ms (2,000 wakes, one run each);
they were not measured alone. On a quiet machine, three runs went from 306, 362 and 304 ms to 254, 255
and 261, against 254 to 256 without TLS. The price is that unused connections are replaced every
14 s: 5 handshakes a second on an idle node, and up to 18 on a busy one, or 6% of a core here.

| Drain up to | Reference: p99 ms, MB, new connections, CPU ms a wake | 2 GB tenants only |
|---|---|---|
| 16 KiB | 276, 0.9, 5.8, 41 | |
| 512 KiB | 249, 1.8, 0.7, 18 | 343, 7.9, 12.4, 138 |
| **2 MiB** | 253, 2.3, 0.6, 18 | 299, 18.5, 1.2, 92 |

These are single runs of 1,500 and 450 wakes on 8 idle cores. Section stripes are about 1 MiB, so the
limit of 512 KiB closed 22 connections just before the feed join's widest round. On other
traces, two runs each with 2 MiB gave p99s of 254 and 249 ms (reference), and 295 and 311 ms (2 GB).

At 100 wakes a second on one core, a wake's 9 to 11 ms of CPU saturate the node, and TLS stays
slower: p99 523 and 767 ms, and 3% refusals in a third run, against 417, 456 and 877 ms without TLS
(shared host). At 60 a second both had 422 ms. Handshakes are only 0.1 a wake there.

Each transfer thread parses the CA bundle once: handshakes continue after the file is deleted. Only 8
of 127 pool connections resumed a TLS 1.3 session, probably because a connection that sends no request
reads no new ticket. That was left alone, since a resumed handshake still does the key exchange.

Not built: handshakes on another thread. libcurl does not support sharing connections between
concurrent threads, and the CPU time would remain.

## Transfer threads

A thread needs about 0.1 ms to send a request, so the last of 70 ranges with three copies started
20 ms late. A node now has one transfer thread for every two CPUs, up to three. They take requests in
turn, so the copies of a range start together on different threads, and a handshake delays only one
of them. Alone, this took round 2 of the 2 GB feed join from 138 to 131 ms, and the median query from
263 to 255 ms. It and the larger pool add about 1 ms of CPU to a reference wake.
