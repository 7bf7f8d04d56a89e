# One cost model for rounds, bytes and CPU time

## Decision

`CostModel` converts a fetch to time, and adds a price for the resources that it takes from other
queries. The planner, range merging, the duplicates of wide rounds and the read-ahead window all
minimize that sum. It replaces a speculation factor that scaled fixed byte budgets.

## Problem

Each choice had its own constants: gaps of 128 to 512 KiB, requests of 1 MiB, a window of 32 MiB, and
a duplicate price that stopped growing at 8 requests. A new process therefore made 80 TLS handshakes
for one round, and the feed join of a 2 GB tenant sent its 70 ranges three times however early it was.

## The model

A round of n requests with c copies takes

    new connections × handshake + max(slowest first byte, earliest first byte + c × bytes / node rate)
      + longest request / connection rate

| Input | Prior | Measurement |
|---|---|---|
| Latency at 5, 50 and 95% | 20, 100 and 200 ms | The prior counts as one sample and is scaled by the mean; from 16 samples on, their quantiles |
| Connection rate | 85 MB/s | Bodies of 128 KiB or more. It cannot exceed the prior |
| Node rate | 5 Gbit/s | Bytes that ended in the last 40 ms or more: a lower bound, or the limit if transfers were slow |
| Spare fraction | 1 | The capacity factor of [fetch-priorities.md](fetch-priorities.md) |
| CPU slowdown | 1 | `RecordCpuTime` |

Prices are not measured: 2 ns a byte and 0.125 ms a request are the CPU times over TLS in
[connection-pool.md](connection-pool.md), and a handshake counts as 3 ms of one transfer thread. Prices
grow with the spare fraction to the power of -1.5. A round of 110 ms then buys about 29 MB on an idle
node, and 0.25 MB in a burst, as the earlier budget did. With the power -1 a burst would have 0.9 MB.

## Range merging

Each round tries gaps of 16 to 512 KiB and requests of 0.5 to 4 MiB, and takes the cheapest result.
Without open connections, 80 MB become 23 requests instead of 83.

## Duplicates

A wide round pays the model's price for its copies, and time past the target counts with a quadratic
term. A round of 70 ranges then gets three copies only if it starts after about 120 ms. On virtual time,
queries of 2, 10 and 70 ranges went from 85 requests and a p99 of 258 ms to 45 and 275 ms. The usual mix
stayed at 18 requests, with 246 ms against 248.

The quadratic term first ended once a query had missed its target. That left the third round of a
full-text search unhedged, and raised its p99 from 398 to 412 ms.

Speculation that a query waits for is now hedged like exact pages. A miss of an awake database gets a
second copy if it needs at most two requests. By calculation that takes a single miss from a mean of 95
to 77 ms. Its cost in GETs was not measured.

A losing duplicate of up to 2 MiB is still received over TLS, because the handshake that replaces its
connection costs more CPU time. Offering X25519 first would make handshakes cheaper on the test machine,
whose OpenSSL configuration prefers P-384. It was not built: OpenSSL's default already prefers a cheap
group, so the change would only ever override an administrator's choice.

## Congestion

Two cases looked like a congested store, and cost later queries their duplicates:

- A wide round fills the node's own link. Slow transfers no longer count while the node receives more
  than two thirds of the prior node rate. This was not measured alone.
- One stall of a transfer thread delays several bodies at once. With only 2 GB tenants over TLS, 11% of
  first rounds were sent without copies. Transfers must now stay slow for 40 ms.

Wrong guess: that the slowest wakes lacked idle connections. A log of each decision showed more than 200.
Taking the higher of the budget's price and the model's, instead of their sum, failed too: the request
budget no longer bound (14.6 requests for a budget of 14).

## Measurements

On an idle virtual machine with 8 CPUs, which also ran the rig. "After" includes
[wide-reads.md](wide-reads.md), and has the earlier planner and layout.

| Workload | Before | After |
|---|---|---|
| 600 reference wakes of up to 600 MB, TLS, one run: p50, p99 ms; requests; MB | 167, 248; 17.0; 2.28 | 165, 251; 16.2; 2.16 |
| Herd of 280 on 3 nodes of 2 CPUs, 1,000 MB/s, three runs: slowest lookup, ms | 323, 332, 361 | 395, 300, 325 |
| The same: p99 of all wakes, ms | 1,569, 1,571, 1,955 | 1,646, 1,445, 1,462 |
| The same: requests; MB | 10.8; 0.98 | 9.9; 1.00 |

With only 2 GB tenants over TLS, the feed join sends 125 requests for 16 MB, of which 7.3 MB are distinct,
and has a p99 of 303 to 307 ms (two runs, before the second change under "Congestion"). Its round 1 alone
is 3.9 MB in three copies, and its round 2 has 50 to 70 ranges. Fewer copies would raise the p99.
