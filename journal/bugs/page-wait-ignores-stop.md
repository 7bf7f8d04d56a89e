# Waits for store reads ignored the request's timeout and cancellation

**Found by:** a model testing reads. Report: `reads/page_wait_ignores_stop`.

**Symptom:** During a store stall, a request ended only when its fetch timed out, after 30 s.

**Cause:** Only the wait for a page on demand could be cancelled. Those for prefetch rounds, join index sections, the
manifest, the boot hint and segments could not.

**Fix:** They use `WaitUnlessCancelled`. A session makes the statement's stop flag the cancellation check while it
selects a version, begins a write or handles a miss. That includes a wait for the flush of a full log. `ManifestTracker::Refresh`
uses it too, which covers takeovers and missing objects. A request still waits for its own commit. One that has only read
another's unresolved commit ends with `UNAVAILABLE`, and returns no rows.

**Cost:** A waiting thread wakes every 200 ms.

**Tests:** `test_page_wait_ignores_stop` and `test_cold_read_obeys_timeout` in tests/regressions;
`test_reader_of_unresolved_commit_ignores_timeout`,
`test_manifest_read_after_missing_object_ignores_timeout`, `test_manifest_read_during_takeover_ignores_timeout`.
