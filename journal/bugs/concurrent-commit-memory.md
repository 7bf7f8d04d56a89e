# Ordinary commits took a node to four times its memory limit

A model testing the limits found it. With one client for each of 192 tenants that replace a note of 200 kB, a node with
`--memory-limit 256MiB` reached 1,006 MiB. With 1,536 tenants and the default 2 GiB it reached 4,313 MiB.

**Causes**, from jemalloc's heap profile at the peak of the small case:

| Holder | MB |
|---|---|
| Copies of the inline logs, in views, saved manifests, manifests in flight and their encodings | 260 |
| Images of the logged pages | 145 |
| A zstd context in each of about 400 threads | 143 |
| Thread caches of the allocator, by a run without them | About 90 |

Flushes have 32 permits and take three round trips, so commits arrived faster than logs were flushed. Each log could grow to
4 MiB, and only the eviction of idle databases counted it.

**Fix.** Each row includes those above it. The peaks are of single runs of the small case, on a busy machine with 32 CPUs.

| Change | Peak MiB |
|---|---|
| A zstd context for each CPU. Logs share a budget of 1/8 of the limit, and a commit that does not fit is uploaded instead of inlined | 435 |
| Those uploads reserve memory in a pool of their own. Near the limit, the page cache evicts the excess | 339 |
| A thread cache keeps at most 16 blocks of a size | 288 |
| The budget is 1/16, because a flush and idle connections keep the previous log alive for a while | 252 |

The large case then peaks at 1,739 MiB. Notes of 30 kB and 900 kB peak at 276 and 248 MiB in the small case.

**What failed.** The first complete version saved only 3,795 to 5,107 of the large case's 12,288 commits in 40 s, and
some got `SQLITE_BUSY`. An uploaded commit waits for its cleanup marker, which had background priority, and a saturated node
sends almost no background requests. Markers now have the priority of commits, and so do the reads that a flush makes under the
writer lock. The large case then saved 11,977.

**Not chosen.** A commit could wait for a flush instead, but one commit of many slightly changed pages holds up to 16 MiB of
images and makes no flush due. Refusing requests by the resident size acts too late, since requests are admitted a round trip before they grow.

**Cost.** While logs fill their budget, a commit takes two round trips and two PUTs. Requests then hold their memory for longer:
206 of 1,536 got `OVERLOADED` in the small case, against 8 before, and 311 of 12,288 in the large one, against none.

`test_concurrent_commit_memory` has three kinds of writes. On 0.3.0 they peak at 642 to 1,407 MiB under a limit of 512.

## Other write patterns

Each ran once for 20 s, with 192 clients, `--memory-limit 256MiB`, the profile `reference` and 4 busy CPUs.

| Pattern | Peak MiB |
|---|---|
| Rows of 100 bytes on 2,000 tenants | 218 |
| Interactive transactions of 400 kB on 192 tenants | 236 |
| Notes of 100 kB, with 48 of the clients on one tenant | 280 |
| Notes of 200 kB, and 1.5 s more for each PUT | 223 |
| Rows of 8 kB on 1,000 tenants | 360; 1,086 before the fix |

## Waiting flushes

The last pattern stayed above the limit (`test_waiting_flush_memory`). Once the node was saturated, flushes fell from 150 to about 20 a
second. Each due flush waited for its permit in a thread of its own, and that task kept its database open. So the threads grew
from 425 to 1,191, and the limit on open databases did not bound the logs below 128 KiB.

Evicting databases under memory pressure, and no longer referencing those that wait for idle work, gave 363 and 305 MiB,
since over 700 stayed open. That was not kept.

Each row below is one run of 9,600 such commits, and the last is two. The third and fourth add to the second, and the last to the third.

| Change | Peak MiB | Threads | Commits/s | p50, p99 ms |
|---|---|---|---|---|
| None | 408 | 1,480 | 316 | 606, 944 |
| Rewrites wait in a `PermitQueue`, without a thread. The memory limit of open databases cancels a waiting one. Idle work references only the databases that it is working on, and memory pressure starts an eviction | 233 | 610 | 270 | 649, 1,305 |
| Flushes have the priority of speculation, with 32 requests in flight on a saturated node instead of 8 | 304 | 1,004 | 367 | 514, 847 |
| Instead, the priority of a commit's uploads | 293 | 917 | 361 | 519, 860 |
| Only a saturated node raises the priority, and only of uploads. Its flushes store no boot hint | 228, 230 | 586 | 365, 363 | 515, 898; 511, 959 |

The queue alone lowered the throughput, since flushes still starved, and evicted databases had to wake again. With the higher
priority alone, each finished flush waited in its thread to store its hint. With a limit of 2 GiB, one pair of runs gave
1,046 commits/s before and 1,110 after.

The queue holds references, and the eviction cancels them. A weak reference could revive an evicted handle beside a new one of the
same name, and both would own one epoch.

Timely flushes did little for the notes of 200 kB. In three alternating runs, `OVERLOADED` replies went from 283 to 322 of 1,536
to 235 to 281, and the peak from at most 240 MiB to at most 257.

A queue that had lost its database also kept its part of the log budget until the eviction. The end of the ownership now returns it.
