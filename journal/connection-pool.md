# The HTTP client and its connection pool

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
thread. Moving them off it is the next thing to try.
