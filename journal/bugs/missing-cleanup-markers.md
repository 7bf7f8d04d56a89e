# Garbage had no cleanup marker

**Found by:** models testing the core, recovery and the known issues: `core/gc_schedules_no_cleanup`,
`recovery/gc_all_schedules_no_cleanup`, `known/failed_marker_leaves_deleted_objects`, and the second half of
`core/slow_store_stops_commits`.

**Symptom:** a deleted database was never erased. While markers failed, each large commit waited 30 s.

**Cause:** `gc` discarded the next due time, and a failed marker was only logged.

**Fix:** `gc` writes the marker. A delete, purge or replacement fails without one. A commit or rewrite waits 3
s, and the idle database repeats the write.

**Cost:** a delete fails while the store refuses `cleanup/`. A process that exits before the repetition still
leaves no marker for its commit.

**Tests:** `test_NAME` in `tests/regressions/` for each report, `test_large_commit_repeats_its_marker_later`.
