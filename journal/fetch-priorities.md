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
