# A read's failed index repair disabled the recomputation

Found by a model testing the fixes.

**Symptom.** A database without an index version had stale `STORED` values, and an unrelated `UNIQUE` index with keys that are now equal.
A migration, or a transaction that had read in an earlier request, copied the stale values and deleted rows that it had to keep.

**Cause.** Any permanent repair error [exempted writes](write-before-recomputation.md), also that of a read, which recomputes nothing.

**Fix.** `IndexGuard` records whether the failed repair could update rows. Only such a failure exempts a write.

**Cost.** One more repair attempt for such a write, whose first attempt can get `SQLITE_BUSY`.
A model testing the fix found that this repeats in each deferred transaction beside an unrepairable `UNIQUE` expression index: with 200,000 rows,
its write took 0.07 to 0.14 s instead of under 0.01 s. `BEGIN IMMEDIATE` has no additional delay. The inferred cause is that `BEGIN` clears
`repair_updates_rows_`, so `HasPermanentRepairError` is false.

**Test.** `test_unrelated_unique_index_allows_stale_write`.

**Superseded.** Release 0.4.0 [keeps `STORED` values and checks each commit](../stored-columns.md). The recomputation and its tests are deleted.
