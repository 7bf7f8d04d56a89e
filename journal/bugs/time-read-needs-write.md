# Selecting a time after the last write needs write permission (open)

Found by a model that reviewed the manual's caveats: `known/time_read_needs_write_permission`.

**Symptom.** With read-only store credentials, `--at` a time after the last commit gets `PERMISSION_DENIED`.

**Why no fix is possible.** A writer can date a commit and then pause, or have its request delayed, for any
duration. A reader sees the same store with and without such a commit, so no age of the time tells them apart.
If it answered, the same time would later select another version. Only a write excludes that commit, as
`TimeBarrierTest.DelayedCommitIsSavedOnceAndAfterASelectedTime` shows. [retention.md](../retention.md) has the
alternatives.

**Attempt.** A reader whose barrier was denied answered if the time was 31 s old, which is past every commit timeout and retry. The test
passed. With an `UPDATE` paused for 33 s, that reader returned the old row, and after the command resumed, the same time
returned the new one. The change was discarded.

**Workaround.** Select the version number that the error names.

**Test.** `test_time_read_needs_write_permission`, an expected failure.
