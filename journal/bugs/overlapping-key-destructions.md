# Overlapping `key destroy` commands erased or blocked the name's next database

Found by a model that tested the fix of [paused destructions](paused-key-destruction.md).

| Symptom | Cause | Fix |
|---|---|---|
| A repeated command purged the next database, as in 0.4.0 | It started just before the first run's last write, and took the key which that run had added as its target | The target is the ring's oldest key, which every successful run removes |
| Both commands exited with 0, and the name stayed blocked. The earlier fix caused this | One run marked the other's new key, and then ended because its own target was gone | A run that loses its target starts again if the ring has a marked key |

A run starts again only after another has ended, so the runs cannot keep each other busy. Continuing at the interrupted step was rejected: a run
could then add the surviving key to a later destruction before that one's first purge.

**Tests.** `test_destruction_that_starts_before_the_last_write_of_another`, `KeyRotationTest.OverlappingDestructionsLeaveTheNameUsable`, and
`MUTATE_TARGET_NEWEST_KEY` and `MUTATE_NO_RESTART` in `models/keys.pml`.
