# Cold row feeds started one at a time on a small node

Found by a model that tested limits. Release 0.4.0 does not have it.

**Symptom.** On a node with `--memory-limit 256MiB`, 180 cold feeds of 40 databases started together, and their clients read only the
status line. 35 to 39 of them got none in 30 s. Each database had 24 commits of 200 KB, and the store had the reference latency.

**Cause.** It is not the stalled clients. A feed that starts in the archive replays its first version under `ReserveReplayMemory`. That
estimate takes three quarters of this node's history memory, and is held while the leaves are read. So about five feeds start in a second.

**A fix that was not kept.** `CommitReader` already holds the first log of a replay chain, so it can load a version of that log without
a replay or a reservation. Three alternating runs on two CPUs:

| | Feeds without a status line in 30 s | Seconds for the run | Peak memory in MiB |
|---|---|---|---|
| Unchanged | 36, 39, 35 | 35.7, 35.7, 35.8 | 258, 256, 256 |
| Without the replay | 0, 0, 0 | 11.1, 12.2, 11.1 | 349, 349, 356 |

So the queue also limits the memory of running feeds, whose accounts omit the [logs and snapshots that they queue](../row-feed-rounds.md).
A node far above its limit is worse than a delay.

**Fix.** A row feed no longer uses the history pool. One that reads the archive first reserves at least 6 MiB of request memory, however small its
database is, and a replayed log is charged once it is read. It waits 3 s for that reservation, and then gets `OVERLOADED`. Followers take turns for it.

Single runs of 179 clients on 20 databases, which repeat a refused request, at 256 MiB:

| Commits of each database | Longest wait for a status, before and after | All have status 200 after | Peak memory in MiB |
|---|---|---|---|
| 24 of 200 KB | 43 s, 4.0 s | 44 s, 10 s | 245, 179 |
| 60 of 10 KB | 26 s, 3.4 s | 26 s, 5.1 s | 108, 80 |

**Cost.** About 11 such feeds run at a time at 256 MiB, and 90 by default. Further ones are refused, as those of databases above 8 MiB already were.
The 6 MiB are an estimate, since the archive does not record the sizes of its leaves.

**Test.** `test_cold_feeds_of_small_databases`.
