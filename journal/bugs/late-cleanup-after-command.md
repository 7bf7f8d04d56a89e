# A delete by a command ignored the nodes' shorter retention

Found by the [fault test](../fault-test.md#run-of-f1ab200).

**Symptom.** With a restore window and a grace period of 5 s on the nodes, six objects remained 60 s after `coldpage delete`.

**Cause.** The command's cleanup marker is due after twice the default grace period, 20 minutes. Only the marker of a
preceding compaction could cause an earlier cleanup. In this run, the store's log shows that cleanup just before the delete.

**Fix.** A placement node whose grace period is below the default writes its own marker for each name that it
reads from the deletion log.

**Cost.** None with the default grace period. Otherwise up to two more markers and cleanups for each delete.

**Test.** `test_node_retention_applies_to_delete_by_command` in `tests/regressions/`.
