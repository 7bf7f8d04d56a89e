# A database of 150 MB was not hydrated

**Found by:** a model that tested the storage layer.

**How it showed:** an idle node woke a file of 150 MB with random rows. Five seconds later, lookups still took a round each: 46 to
115 ms. The manual promises whole files up to about 300 MB.

**Causes:**

1. The budget was five rounds' worth of stored bytes, or 110 to 165 MB. That is a file of 300 MB only at the usual compression of 0.45.
2. In the tester's script, the store's delay rose from 0 to 40-150 ms three seconds before the wake. The node's median latency was still 1 ms, so a
   round was worth 2.6 MB, and the wake fetched nothing. Only its 95th percentile had followed, to 94 ms.

**Fix:** the budget for completing a database grows with its stored fraction above 0.45, so the limit is one of the file's size. If the
high latency is over four times the estimated round, it prices the round. With the first change alone, the script still failed twice of twice. With both, it passed four
times of four, with lookups of 1 to 2 ms.

Timing the wake's own first round was tried, and dropped: a preloaded wake plans its hydration before any round has ended.

**Tests:** `HydrationTest.WakeCompletesAnIncompressibleFileOfUnderTenRounds` and `HighLatencyPricesARoundAfterTheStoreHasBecomeSlower`, on virtual
time. They replace a test with real processes, whose result depended on the machine's load.

**Cost:** the wake of an incompressible file of 150 to 300 MB downloads it whole, on an idle node, instead of 30 MB. Files that compress to 0.45 or less are unaffected.
