# A refused release ended lease reads for good

**Found by:** a model testing the core.

**Symptom:** the store refused the manifest write of a restore or a release. The owner committed again, but each cached read waited for the store.

**Cause:** a final write stops the lease reads of its epoch before it is sent, and the owner's next queue continued that epoch.

**Fix:** that queue starts a new epoch, so lease reads resume once its first write is saved. `models/lease.pml` needs no change: it lets
them resume as soon as the pending write is resolved.

**Failed attempt:** the new epoch alone did not help after a restore, whose refused write had already stopped that epoch. The stop of an
epoch that was never published is now withdrawn. A late write of that epoch is the last of its closed queue, so no read of it is stale.

**Cost:** reads stay slow until the next write or eviction. If that write is a repeated release, its requester can wait for the
reservation of 1.5 s, which then has another epoch.

**Test:** `test_lease_reads_resume_after_refused_restore`.
