# A request budget for a throttling store

## Problem

Four nodes served 800 cached reads, 20 writes and 3 wakes a second from a store that allowed 275 GETs a second,
over three times their traffic. After 3 s of status 503, only 9 to 11% of the requests succeeded within a second,
still 80 s later. Throttled polls left the leases unconfirmed, so each read became a manifest request, and the
retries of those kept the polls throttled. Separately, the preload of a new fleet kept a limited store saturated.

## Choice

- `RequestBudget` has a token bucket for reads and one for writes. Retries need tokens too. Control requests need none.
- A cumulative score lowers the rate, not each throttled reply, because 10% of random failures must not.
- Retries enter the score only while the store accepts nothing. When they always did, and the store throttled every read
  of a fifth of the databases, the p90 of the others' wakes was 12 s. It is now 0.19 s, and was 0.26 s in 0.3.0.
- The rate then grows as 2^(t²), which stays near the store's limit for a second and ends within 6 s.
- Preload and hydration have a stricter and slower limit, since a wake suffers from even a few throttled requests.
  `Priority::kDeferrable` exists so that compaction and export are not subject to it.
- Each priority from `kLarge` to `kBackground` gets a sixth of the rate on demand. With strict priorities, 24 clients
  that exceeded a limit of 40 GETs a second stopped all background reads. Commits waited 30 s, and listings and exports
  failed. In 36 s, one writer then made 3 commits of 200 kB. It makes 120 with the share, and made 43 in 0.3.0.
- While reads are limited, an owner's read waits for the next poll. It is then an ordinary lease read, which checks
  the lease after it began, so the lease rules and their model are unchanged.
- In an outage that all nodes share, a request waits where it arrived.

The longer backoff after throttling, the count of throttled tenants and the busy state after one throttled reply are deleted.

## Measurements

The machine was heavily loaded. Each row is one run unless it lists several values.

| Build | Outage | Time to normal service |
|---|---|---|
| Budget, and the wait for a poll | 3 s | 12 s, 12 s |
| With the router's wait | 3 s | 4 s, and about 25 s in a run that shared its CPUs with a herd |
| The same | 20 s | 26 s; 8 s without a rate limit |
| The wait continues after the lease has expired | 20 s | Over 16 s |
| It also waits until the node serves, and name logs have the control priority | 20 s | 4 s |

The budget alone was not measured. The first guess was that manifest requests form the backlog. Most of it was wakes:
owners that are cut off refuse forwarded requests, so each entry node woke the databases of the others, 400 times in 3 s.

| Case | Before | After |
|---|---|---|
| 3 new nodes preload 2,000 databases under 82 requests a second: wakes above 300 ms | 44 of 96 | 0 of 96 |
| Their p99; GETs a second | 7,877 ms; 141 | 288 ms; 74 |
| Databases that one node had loaded after 90 s | 472 | 512 |
| 10% status 503: p99 of a cold point query on 5 MB | 356, 369 ms | 252, 236 ms |
| 10% status 500: the same | 199 ms | 200 ms |

## Limits

The budget and the wait cost time if the store has no rate limit after the outage. With 3 nodes and 51 requests a second,
the last request of a 20 s outage finished 3.4 to 4.1 s after its end (5 runs), against 1.7 to 2.0 s in 0.3.0 (3 runs).
If requests do not start to wait after the lease has expired, it takes 5.1 and 5.2 s.
A node cannot serve while the store refuses its writes, so the wait also ends after 5 s of replies. Without that, reads failed after 30 s.

Only throttling lowers a limit or starts the router's wait. An outage without replies still reroutes requests.
A limit does not help if the store throttles 30% or more of the requests at random, and falls nevertheless. At 40%, wakes
took 0.45 s at p50 and 2.3 s at p90, against 0.36 s and 0.68 s in 0.3.0.
Reads and writes of one priority share a queue, so a limited upload can delay a large read behind it.
