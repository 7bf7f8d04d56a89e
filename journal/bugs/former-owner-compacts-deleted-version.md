# A former owner compacted a deleted version

**Found by:** the fault test with encryption, seed 2.

**Symptom:** `POST /admin/caches/drop` failed with `SNAPSHOT_EXPIRED` on a node whose lease had expired a minute earlier.

**Cause:** A queue closes when its process sees a later manifest. An idle owner reads none, so its idle compaction used a version
that the next owner's cleanup had deleted. The read that explains a missing object bypasses the manifest's tracker.

**Fix:** After `SNAPSHOT_EXPIRED`, a rewrite reads the manifest through the tracker. The queue then closes, and the work is the next writer's.

**Cost:** One GET after that error.

**Tests:** `FlushCostTest.FormerOwnerSkipsTheCompactionOfADeletedVersion`.
