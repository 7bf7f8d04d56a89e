# A test waited for optional disk cache writes

**Found by:** a run of the cluster tests under ThreadSanitizer on overloaded CPUs, in which `test_repeated_scans_evict_nothing_of_another_tenant` timed out.

**Cause:** the test's setup. It scanned a database once and waited for 5 MB in the disk cache, but a busy node omits those writes. The cache had 1.9 MB.

**Fix:** the setup drops the caches and repeats the scan until they are written. The assertions and the workload after it are unchanged.
