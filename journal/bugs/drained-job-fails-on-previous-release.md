# A drained job failed on a node of 0.4.0

**Found by:** a model that tested the fix for [stopped jobs](stopped-job-commits-later.md), which caused it. No release has it.

**Symptom:** a node of 0.4.0 succeeded a drained coordinator. The job ended as `failed`, and 3 to 7 of 150 databases were not migrated.

**Cause:** a resigning coordinator stored its unresolved names as failures although the job still ran, and 0.4.0 does not retry those.

**Fix:** a running job keeps them pending. Whoever next takes over, pauses or cancels that job treats every pending name as unresolved,
so the record needs no new field.

**Cost:** a database that only waited during the drain can be listed with an unknown outcome.

**Tests:** `test_previous_release_continues_drained_job`, `test_pause_after_drain_lists_unresolved_commit`.
