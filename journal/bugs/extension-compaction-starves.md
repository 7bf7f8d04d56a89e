# Alternating writers starved flushes and compactions

**Found by:** a model testing the known issues. Report: `known/extension_compaction_starves`.

**Symptom:** With three writing processes, the manifest grew past 1.2 MiB, or the delta objects past 170.

**Cause:** Each takeover discards the previous writer's running flush or compaction.

**Fix:** If a commit of the extension takes over a database whose flush or compaction is overdue, it finishes that
work before it releases the machine's writer lock.

**Failed or rejected attempts:** Letting a rewrite outlive its epoch would change the rule by which cleanup recognizes
abandoned uploads. Writers on different machines share no lock, so they can still interrupt each other's rewrites.

**Cost:** That commit, and the writers behind it, wait for the flush or compaction. That wait
[later got a deadline](overdue-rewrite-blocks-writers.md).

**Tests:** `test_extension_compaction_starves` in tests/regressions.
