# A command exited before it reported its change

**Found by:** `test_follows_commands`, which failed once under the address sanitizer. Its first steps then failed in 2 of 82 runs.

**Symptom:** a node never learned of a new database, and so did not preload it before its next wake or the daily scan.

**Cause:** the periodic task had taken the recorded names and was still storing them. The shutdown's own call found none, and the
process exited. That task first runs after a second, which many commands reach since they calibrate their clock.

**Fix:** `ChangeLog::StoreChanges` waits for a concurrent call, as `NameLog::StoreChanges` does.

**Cost:** an exit can wait for that report, which takes two requests.

**Test:** `IndexPreloaderTest.ShutdownWaitsForPeriodicChangeReport`.
