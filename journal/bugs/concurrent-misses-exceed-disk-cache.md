# Concurrent unpredicted reads that exceed the disk cache became slower

Found by a model that tested [the bound on misses](../miss-bound.md).

**Symptom.** Six forks each read 1,000 of 3,000 values of 30 kB, with keys from a temporary table. They share a cold node with
`--threads 4 --memory-limit 256MiB --cache-size 400MiB` and the `reference` store. The slowest took 76 to 88 s, against 51 in 0.4.0. With a
disk cache of 2 GiB, all took 5 to 6 s.

**Cause.** The six tables have 540 MB, so their blocks evict each other. `MissHistory` divides a request's budget by four at each miss on an evicted block.
With no budget left, each frame of a value's overflow pages took its own round, unless the pages happened to ascend.

**Fix.** After an eviction, a request that has missed an overflow page still fetches 256 KiB around each miss, also blocks that it has fetched before.
Requests for short rows keep their shrinking budget.

| Seconds, on a busy machine; one figure for each run | Slowest of six reads of values | Two such reads | Four joins beside them |
|---|---|---|---|
| 0.4.0 | 51, 52, 52, 52 | 29 to 31 | 67 to 69 |
| Before | 76, 79, 88 | 60 to 65 | 24 to 32 |
| The floor only at overflow pages | 51, 56, 54 | 49 to 50 | 24 to 27 |
| **The floor at leaves too** | 42, 45, 41, 47 | 38 to 43 | 22 to 33 |

The first guess was that a leaf is stored beside its overflow pages. A trace showed that they are apart: the floor at a leaf gains because it
fetches other rows' leaves. Dividing the disk cache among the requests was not tried.

**Cost.** Beside four joins, the two reads still take a third longer than in 0.4.0, whose joins took over twice as long and downloaded nothing.

**Test.** `MissHistoryTest.FetchesEachValueInOneRoundAfterEvictions` took 690 rounds for 200 values without the fix, and 338 with it.
