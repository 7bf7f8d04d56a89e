# Third rounds and wide first rounds of joins on 200 nodes

## Problem

In a run on 200 nodes with the applications `crm` and `suite-uuid`, three classes missed 300 ms at p99.
The nodes' logs of each fetch showed why.

| Observation | Cause |
|---|---|
| About a tenth of `join5_account` on 5 MB, and a few `list_view`, took 3 or 4 rounds | An unpredicted root page |
| `join5_feed` of `crm` at 600 MB fetched 15 to 17 objects in round 1, and from one moment on 46, on every node. At 2 GB, 14 became 59 | A false overrun |
| 6 to 8 of those 15 to 17 objects were never read | The layout of another application |
| Two `search_ranked` at 600 MB fetched all parts of the boot segment | A page read waited for the bundle, which did not exist. Commit 0d15b3a6 lets it wait for its own part |

## The root page of an empty-table test

Recent SQLite runs `IfEmpty` on the third and later tables of a join, before it reads any row. The interpreter
skipped it, because interior pages are embedded. But a table of one leaf is embedded only within the budget for tiny
trees, which a schema of 180 tables exceeds. If no row reached that table, its root cost a round. It is now predicted.

`prefetch-report` with a new seed (7311), eight applications at 5, 12 and 30 MB, and up to 100 queries of each class.
Rounds are deterministic. No other class took more than 2 rounds, except `best_sellers` of `shop` at 12 MB, once in 53 with both builds.

| Class | Before: mean, maximum | After: maximum |
|---|---|---|
| `suite-uuid` 5 MB, `join5_account` | 2.10, 4 | 2 |
| `suite` 5 MB, `join5_account` | 2.08, 3 | 2 |
| `suite-uuid` 30 MB, `list_view` | 2.01, 3 | 2 |
| `suite` 12 MB, `list_view` | 1.99, 3 | 2 |

The first replay did not show it: a copy of the program outside the build tree had loaded Debian's SQLite 3.40.

## A false overrun

A plan that finds rows absent although its key's part is loaded records an *overrun*, and the whole fleet then requests
all parts for that statement for a week. The test was made for each section, and accepted a part that was only
requested. But absent rows are counted for each tree, and an awake tenant has any subset of the parts while it hydrates.
So a later statement could lack the part of one section, and blame another.

The reader now remembers the objects that it has found unavailable, and a plan that missed any part for its key records
nothing. 3,000 random keys each at 200 and 600 MB gave no true overrun. A limit on the rate of overruns was therefore not built.

One node on 2 CPUs woke 31 `crm` tenants of 600 MB with the feed join. 30 of them then ran it 8 times at random keys.
A build that logs overruns had false ones on 9 to 13 tenants in three runs, and none after the change in three runs.

Three alternating runs of builds that differ only in this change:

| Build | Wakes: requests | MB with duplicates | p50 ms | Maximum ms | Later requests: p99 ms |
|---|---|---|---|---|---|
| Before | 235, 286, 293 | 7.3, 7.6, 7.6 | 226, 218, 216 | 255, 252, 251 | 316, 311, 358 |
| After | 113, 102, 120 | 5.3, 5.7, 5.5 | 207, 212, 213 | 230, 236, 227 | 493, 364, 408 |

The later requests got slower at p99: one at another key needs a second round until hydration has delivered its parts.
The false overrun had hidden that.

## Layouts of another application

Both applications have a table `notes`. The sections of one have 16 parts by time, and those of the other 4 parts by rowid.
Round 1 requested the objects of each layout at the tenant's size. It now skips layouts by another key if one matches the
statement's key, until the statement has run on such a layout. The statement table stores that as the use of a section that no
database has, which earlier releases preserve. The first wake on such a layout can take one more round.

100 wakes of the feed join on 600 MB, over TLS, one node on 2 CPUs without hydration, three alternating runs:

| Build | Requests | MB with duplicates | Node CPU ms a wake | p50 ms | p99 ms |
|---|---|---|---|---|---|
| Before | 142, 145, 146 | 17.7, 18.3, 18.2 | 58, 63, 58 | 221, 221, 222 | 243, 240, 247 |
| After | 107, 108, 104 | 14.6, 14.4, 14.2 | 57, 49, 52 | 219, 218, 221 | 240, 244, 240 |

On an idle node the latency does not change.

## What remains

Round 2 names only pages that SQLite reads: at 600 MB, 138 pages in 0.53 MB for `crm`, and 224 in 0.87 MB for
`suite-uuid`. Merging turns them into 30 to 60 requests for 2 to 4 MB on an idle node, and into about 110 requests for
under 1 MB under load. By the [cost model](cost-model.md), 3 MB of gaps cost less CPU time than the 80 requests that they replace,
so merging was not changed.

Overruns are tested after a plan's first batch. The feed join with `LIMIT 2000` recorded none, with or without these changes, and took three rounds.
