# The steps that erase a row could leave it, and `gc` took a backup's copies over

Found by a model that tested the fixes of [expiry](idle-database-keeps-expired-version.md) and [erasure](deleted-row-stays-stored.md).
No release promised those steps.

| Symptom | Cause | Fix |
|---|---|---|
| After `gc --restore-window` in a backup, later runs refused its copies. | The write that applies the command's window is a takeover. | A backup's copy gets no such write. |
| A backup kept a section with the value, after a run between a cleanup's manifest write and its deletions. | A run skips an unchanged manifest, and none records the removal of a hint. | Cleanup removes hints before dead objects. A run that lists a dead object in the source leaves its copy unfinished, so the next one compares the hints. |
| An idle extension stored the row again 3 s after the immediate erasure. | It had not seen the takeover, and ran its idle compaction and stored its hint. | An owner without a valid lease first reads a manifest that is 2 s old. |
| For 5 minutes, a node refused versions inside a window that another node had extended. | Only its cleanup read `format`. | It reads that before it omits a version, at most once in 5 s. |

**Rejected.** Listing the source of each unchanged database would raise a run from one LIST to two: calculated, $5 for a million tenants.
Removing hints before the manifest write misses an expiry that a commit has written.

**Cost.** While the source has dead objects of a database, each run lists it and copies its hints. An extension sends one more GET
when it becomes idle after a commit. A node with a valid lease sends none.

**Limit.** An upload that is in progress during the steps can end after them, as [after a purge](late-upload-after-purge.md). If
cleanup removes a late hint when no dead object is left, a backup keeps it until the next write or a forced run.

## Changed only in the guide

- **A label from before `compact`** references the objects and the log of its time, which have the replaced pages. To erase those, the
  compaction would have to pack a copy of the database for each label. That was not built. The guide asks to delete every label first.
- **A window below 7 days** is not recorded, so `gc` applies 7 days, and commands read versions that the nodes refuse. If commands adopted
  it, one node that was started with `1h` would make each later `gc --all` delete a week of history, also after that node has
  ended, and in a backup, which copies `format`. Recording it safely needs a record that ends with the nodes' leases, which was not
  built. The guide gives `gc` the option, and `test_gc_adopts_short_window_of_nodes` is expected to fail.

**Tests.** `test_window_of_gc_takes_no_backup_copy_over`, `test_backup_during_cleanup_keeps_no_erased_hint`,
`CleanupTest.RunningNodeAdoptsALongerWindowBeforeItRefusesAVersion` and `FlushCostTest.IdleWriterUploadsNothingAfterATakeover`.
