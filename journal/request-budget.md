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

## Random throttling, and the end of an outage

The first version lowered the rate above a third of throttled replies. If the store throttled 40% at random, each lowering
led to the next, and wakes took 2.3 s at p90, against 0.68 s in 0.3.0. A node cannot tell that from a limit that 200 nodes share,
since its own rate then changes nothing either. So the threshold is 60%, which the retries of any lasting overload reach, and a
third only under a limit that has stopped the throttling. Wakes now take 0.25 s at p90 with 30%, and 0.39 s with 40%.
With 10% of status 503, status 500 or resets, their p99 is 233, 232 and 201 ms, without an error.

A limit that fell to its minimum took 6 s to end. A doubling time of 0.5 s for it raised the requests of an outage from under 150
to 265 in 10 s. Instead, each accepted request now ages such a limit, so it ends after at most 30 of them.
The router's wait and its measurements are in [store-outages.md](store-outages.md).

## Holding the rate of preload

The 0 of 96 above did not repeat. Each rise of the preload's rate empties the store's bucket, about every 25 s. The lowered rate
now stays for 2 minutes. Three new nodes, 3,000 databases, 82 requests a second, and 273 wakes in 240 s:

| Build | Wakes above 300 ms | p99, ms | Databases that one node had loaded |
|---|---|---|---|
| Before | 7 | 400 | 1,042, all of them |
| After, two runs | 2; 2 | 257; 268 | 1,013; 767 |

Three of those four wakes were in the first 10 s, before the nodes had found the limit.

## Limits

A node cannot serve while the store refuses its writes, so the router's wait also ends after 2 s of replies. Without a bound, reads failed after 30 s.
A limit does not help if the store throttles over 60% of the requests at random, and falls nevertheless.
Reads and writes of one priority share a queue, so a limited upload can delay a large read behind it.

## Retries with copies

With status 503 for a tenth of the requests, a wide round nearly always needs a retry, and often two. A query's retry now has up to three copies.
They come from the budget for stragglers, so an outage gets at most a tenth more requests. In `store-errors`, three alternating runs on an idle machine,
the p99 fell from 351, 365 and 353 ms to 335, 315 and 305 ms, and a wake made 22.3 requests instead of 21.4. That build also hedged a
[wake's manifest reads](second-statement.md). The median stays at 180 ms, against 140 ms without errors, probably because hydration is limited.
Counting failures in the choice of first copies was not built, since under a real limit it would add to the throttling.

## The start of a new fleet's preload

In `new-fleet`, 12 nodes start their preload at once, under 330 GETs a second. A node that got almost no request through fell to the minimum rate, took
that for an outage, and was unlimited again within seconds. Now it holds that rate, and the preload's replies no longer lower the limit of queries.

| One run each, on a busy machine | Tenants | Of 400 wakes, above 300 ms | The last of them | p99; slowest, ms | Preloaded in 90 s |
|---|---|---|---|---|---|
| Before | 9,000 | 13 | At 26 s | 403; 2,261 | 236 |
| After | 1,500 | 8 | At 7 s | 455; 573 | 106 |

The workloads and other parts of the builds differ, so this shows only when the slow wakes occur. The p99 misses its target of 300 ms, because the nodes
find the limit by exhausting it.

Two slow starts were built and dropped. Each began with one job, and added one every 3 s. These runs are without TLS, on a machine with a load average above 100.

| Build | Wakes in each run | Above 300 ms |
|---|---|---|
| No preload | 130 | 0, 0, 0 |
| Unchanged | 150 to 250 | 23, 1, 7, 17, 26, 22 |
| Slow start | 200 | 1, 11, 27, 23 |
| The same, and a job reads its sections one at a time | 130 | 3, 17, 24 |

A slow start removes the slow wakes of the first 5 s, but most are between 8 and 17 s with or without it, and take up to 2.4 s.
The probable cause is that the preload has emptied the store's bucket when the trace has a burst of wakes, so that the limit of queries falls too.
[A later section](#what-emptied-the-bucket) has the causes.

## A herd on a limited store

Four nodes get 30 wakes at once from a store that allows 200 GETs a second, and a burst of as many. The slowest wake took over 2 s. A log of every
reply showed that the store was nearly idle for 1.7 s of them. One node had lowered its rate to 30 a second within 100 ms, and had a join of many ranges left.
The accepted rate is a mean over a second, so it means nothing that early.

- A limit now starts only after a second of throttling. An outage still starts one after 250 ms without an accepted request.
- The backoff of a query's throttled read is at most 80 ms, or an eighth of its elapsed time. That had gained nothing while the limit set the pace.

`shared_request_limit_test.cc` has this herd on virtual time, with a join of 100 ranges. These are 60 seeds; the rows before the last had no floor of 80 ms and no rule for outages.

| Variant | Median wake, ms | Slowest wake: median; p90 |
|---|---|---|
| Before | 605 | 2,415; 2,930 |
| The backoff alone | 604 | 2,423; 2,951 |
| The later limit alone | 913 | 1,516; 1,967 |
| **Both** | 931 | 1,364; 1,486 |

The median rises because the join's retries now compete with the other wakes, instead of waiting in one node's fair queue.
On the rig, with TLS, seed 7741 and a machine whose load average was 40 to 100, each value is the first herd of one run. The runs differ in their wakes.

| Build | Median wake, ms | Slowest wake, ms |
|---|---|---|
| 0.3.0 | 246, 310 | 397, 413 |
| Before | 521, 538, 558, 680, 934, 485 | 991, 2,342, 1,243, 2,425, 2,136, 2,011 |
| After | 585, 807, 602, 565, 897 | 1,113, 980, 789, 822, 1,163 |

The slowest wakes of later herds took 300 to 1,362 ms before, and 299 to 1,008 ms after, with medians of about 530 and 760. The third herd of a run often followed a
collection of the change feed, which the next section paces; these runs lack that change.

The store now accepts requests at its full rate until the herd has ended. What remains against 0.3.0 is the duplicates of round 1, which take over half of the burst
before the first refusal arrives. They are what keeps an unthrottled herd under 300 ms, so they stay. Merging a round's ranges again after a refusal is not built.

## What emptied the bucket

In `new-fleet`, a slow wake had waited for retries, because the store's bucket was empty. The log showed three causes.

1. The first lowering left the preload about 160 GETs a second, since its accepted rate included the burst. With 55 for leases and 100 for wakes, the bucket never refilled.
2. Joins with 100 ranges or more took much of the bucket at once.
3. One node collects the change feed every 20 s. After the benchmark's 1,600 forks it sent about 700 GETs, 128 at a time, with the priority of a large fetch.
   That is probably also why the slow starts above gained nothing between 8 and 17 s.

The first two were tuned on virtual time, with 12 nodes and 20 seeds. Cells are the percentage of wakes above 300 ms, and the preload's GETs a second.

| Variant | First 89 s | Next 400 s | Preload, first 89 s |
|---|---|---|---|
| No preload | 0.15 | 0.09 | |
| Before | 1.89 | 1.70 | 110 |
| A pause of 3 s after each lowering, alone | 1.78 | 1.51 | 127 |
| A third of the accepted rate instead of half, alone | 1.38 | 1.48 | 101 |
| Both | 1.24 | 1.42 | 122 |
| And the two changes for herds | 1.16 | 1.35 | 122 |
| And 2 ms for each request when ranges are merged | 0.69 | 0.91 | 153 |
| And one throttled reply lowers an effective limit | 0.50 | 0.36 | 143 |
| And a doubling time of 5 s instead of 15 | 0.46 | 0.18 | 154 |
| **The same with 3/8** | 0.55 | 0.21 | 154 |

A third left a lone preload 37% of a limit, below the 40% that its test requires. A tenth gained nothing over a third, and halved the preload.
A slow rise is worse than a fast one: under a slight overload the store refuses mostly the bursts of wakes, and each such wake warns only its own node.
Pauses at the minimum rate cut the preload to a third under 10% of random throttling, so that rate has none.

The periodic collection now reads 16 records at a time, under the preload's limit. Readers of the feed still collect at full speed. Since a collection can now
outlast a record's lifetime, it takes the time that decides recovery before it reads.

| `new-fleet`, seed 7741, 400 wakes | p99; slowest, ms | Above 300 ms | Preloaded in 90 s |
|---|---|---|---|
| Before | 367; 1,725 and 362; 459 | 7 and 11 | 542 and 1,113 |
| A third, without the change to the collection | 253; 668 | 2 | 135 |
| **After** | 277; 380 and 248; 430 | 2 and 2 | 877 and 681 |
| After, 800 wakes in 180 s | 363; 775 | 14 | All, at the end |

The runs before, the first run after and the long run shared six CPUs with another benchmark, at a load average of up to 170. One further run failed in its setup, when a fork timed out.
All four slow wakes of the third row were in the first 3 s. Eight of the long run's were between 32 and 44 s. It had no log of replies, so their cause is unknown.

Without throttling, one run each, `herd` had a p99 of 300 ms before and 283 after (176 wakes), and `steady` 235 and 243 (400 wakes).
In `store-errors`, one simultaneous pair had a p99 of 386 ms before and 316 after. After a 3 s outage of a limited store, service was normal within 20 s on both builds.
