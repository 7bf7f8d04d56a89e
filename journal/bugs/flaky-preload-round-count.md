# A preloaded wake counted two rounds

**Found by:** CI. `test_unknown_join_takes_one_round_after_restart` failed once under AddressSanitizer and load.

**Cause:** the test's measurement. A request counts as a later round if it starts after any reply. A wake sends the manifest read, and then
plans its leaves, so the count was 1 only if planning ended within the store's shortest delay of 40 ms. With the sanitizer and ten busy
processes on four CPUs, a fixed delay of 40 ms gave two rounds in 2 of 8 restarts, and one of 400 ms in none of 8. Each of these wakes used
the preload file, and sent 8 requests for 9,189 bytes.

**Fix:** `count_wake_rounds` delays the store's replies by another 600 ms. A request that depends on a reply still counts as a second round,
as it does with `--no-index-preload`.

**Cost:** 0.6 s for each wake of these tests. They no longer fail if planning takes over 40 ms.
