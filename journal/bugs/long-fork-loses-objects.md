# Cleanup deleted the objects of a long fork

Found by a model testing the storage engine: `storage/cleanup_deletes_objects_of_long_fork`, `storage/long_fork_without_pause`.

**Symptom.** A `fork --force` ran for over 200 s, `gc` deleted its copies, and the fork exited with 0. The current version
then had no objects, which breaks P4. A long fork to a new name failed with `INTERNAL`.

**Cause.** A fork took its sequences with `SkipSequences`, which means "abandoned", and opened no batch. The takeover that
it publishes again after 200 s therefore sealed the copies. `ValidateTransition` did not check the pages of any write that
starts a lineage in a live database, in order to exempt restores. The simulator's forks never lasted 200 s.

**Fix.** Sequences come from one function, `UploadBatch::AllocateSequences`, which opens the batch. The transition check
exempts only `ChangeKind::kRestore`. Either change alone keeps P4, as the two variants of `models/replacement.pml` show.

The search for other operations that outlast a renewal found two more defects:

- A large `import --update` never renewed its takeover, so after 10 minutes any read could fence it. It now uses
  `StartLongUploads`, and its uploads belong to the queue's batch.
- A renewal could occur while a replacement archived its base, and so write a version between the two. Renewals now end
  before that step. This was found by reading, and no wrong result was seen.

A command's compaction renews nothing, and seals nothing early: a read can fence it after 10 minutes, and it is repeated.
Restores, deletes and undeletes upload only manifest copies.

**Cost.** None.

**Tests.** `long_transfer_test.cc`, `models/replacement.pml`, and the simulator, whose renewal interval is now 0 to
6 s. Its mutant `COPIES_WITHOUT_BATCH` is this bug.
