# An idle database stayed warm after a cache drop

**Found by:** CI. `test_server_timing_counts_store_requests` failed once under a sanitizer: the query after `POST /admin/caches/drop` sent no
store request.

**Cause:** inferred from the code. The drop evicts only databases without another reference. Four periodic tasks copy the list of open databases,
so each briefly references all of them. The failure did not repeat in about 1,000 runs of that test's steps under ThreadSanitizer and load, or in
over 60,000 other drops.

**Fix:** while databases remain open, the drop repeats the eviction for up to 200 ms, for those that have not been used since its first attempt.

**Cost:** a drop takes 200 ms longer if a database is in use.

**Test:** `ReadTest.DropCachesEvictsADatabaseThatAScanReferences`, which holds such a list for 50 ms.
