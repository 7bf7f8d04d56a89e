# Cold row feeds start one at a time on a small node

Found by a model that tested limits. Release 0.4.0 does not have it. It is open.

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
A node far above its limit is worse than a delay. A fix must first charge those to the request. A feed that starts in a later log of a
chain would still wait.

**Test.** None.
