# A statement without a prediction took a round for each page

Found by models that tested storage and limits as users.

**Symptom.** On a cold table of 550 MB, a backfill of 2,000 rows took 95 s, and a join of 100 rows 5 s. One value of 4 MB in reused pages took 30 s.
With 256 MiB, a `DELETE` on a `WITHOUT ROWID` table of 1.1 GB exceeded 40 s.

**Cause.** What was fetched with a miss ended at a third of the memory cache. Read-ahead of overflow pages assumed ascending page numbers. A miss that a
new pass predicted did not count, and each statement counted from zero. Each miss in a large tree searched it from its first leaf.

**Fix.** [One rule](../miss-bound.md) for all misses. `LeafLocator` returns the path to a leaf, and each tree is listed once.

**Tests.** `MissHistoryTest`, `BlockSelectorTest`, `SnapshotTest.BlocksAreFetchedOnceAndServeEveryPage` and `test_value_in_reused_pages_takes_few_rounds`.

**Cost.** A statement with `n` misses fetches up to what `n` rounds are worth, also if it ends before that pays: about 220 MB for ten lookups.
