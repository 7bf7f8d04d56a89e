# Priorities, congestion and range merging

## Problem

Scans and background work of 200 nodes share the store's bandwidth with first rounds, and no
coordinator can divide it.

## Choice

These were chosen by reasoning and are checked on virtual time. They did not suffice in a herd; see
[herd.md](herd.md).

- Each priority has its own limits. With one shared limit and a priority queue, an urgent request
  would still wait for a slot, that is for up to one store latency.
- Within a class, start-time fair queuing by bytes serves tenants equally.
- One factor scales the lower classes, speculation and hedging. It halves, at most every 50 ms, while
  bodies of 128 KiB or more arrive at under half of the uncongested rate, or while over 15% of replies
  are throttled. It recovers by 0.5 a second. Time to first byte is not a signal, because its
  normal spread exceeds the queueing delay to be detected.
- The uncongested rate starts at the 85 MB/s that S3 documents for a connection, since a node that
  starts in a herd never sees an idle store. It decays if transfers stay slow after the node has
  yielded; otherwise a slow link would count as congested forever.
- A herd needs room before any body has arrived, so the factor also falls between 128 and 256 active
  interactive requests.

## Range merging

The limits below have since been replaced by a search: see [cost-model.md](cost-model.md).

From the prefetch simulation:

| Frames | Gap | p99 ms | Requests | MB |
|---|---|---|---|---|
| 16 KiB | 0 | 287 | 19.3 | 0.51 |
| 16 KiB | 128 KiB | 283 | 12.0 | 0.76 |
| 64 KiB | 128 KiB | 283 | 11.8 | 0.84 |
| 64 KiB | 512 KiB | 283 | 10.5 | 1.18 |

The gap is what one connection transfers in 1/25 of the observed latency spread, between 32 and
256 KiB (first 1/64 and 128 KiB; `hedging.md` has the comparison). It doubles for rounds of up to four requests. Requests end at 1 MiB, about 12 ms.

## Learned transfer rates

The factor above took 85 MB/s for a connection's rate, so at 25 MB/s a node counted as congested and hedged
less: p99 was 317 to 327 ms. `BandwidthModel` now keeps geometric means of the rates of a connection and of
the node, in which the prior counts as one sample. A transfer is late by the time beyond twice its expected
time, at the concurrency that it had. 30 ms of accumulated lateness drop optional work, and 60 ms saturate
the node ([admission-control.md](admission-control.md#one-controller)). Optional transfers are also checked
in flight. The four load states replace the factor and its linear recovery.

At 25 MB/s over TLS, 1,500 wakes on 3 nodes of a virtual machine with 8 cores, one run each:

| Build | p50 ms | p99 ms | Requests |
|---|---|---|---|
| Without hydration | 193 | 279 | 19.3 |
| With hydration, and merged ranges from 256 KiB instead of 512 (not kept) | 194 | 299 | 34.0 |

With `--connection-mb-per-s 25` and 1,000 wakes, three alternating runs gave a p99 of 286, 283 and 285 ms for 599f396,
and 277, 280 and 276 for de117d9. No change between them was aimed at this case.
