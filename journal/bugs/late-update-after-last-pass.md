# An earlier update published older rows after the last pass

**Found by:** models testing the operator's tools and the cutover. Reports: `late_update_after_last_pass`,
`cutover/unchanged_file_read_again`.

**Symptom:** A pass read a changed file, and its manifest write was delayed. The application undid the change, the last
pass exited with 0, and the delayed write was then saved. Also, after a checkpoint, every pass read the whole unchanged file.

**Cause:** A pass that read the file and found it unchanged stored nothing. So it fenced no earlier pass, and later
passes did not learn the file's new metadata.

**Fix:** Every pass that reads the file reads the import record (`import`) before, and replaces it conditionally
afterwards. The record says whether the file differed. A pass that finds the file unchanged after such a record fences the
earlier pass with a manifest write that changes no page. The record also holds the file's metadata hash.

**Failed or rejected attempts:** Writing the manifest in every such pass is simpler, but takes a version number for an
unchanged file. Rewriting it under the same version number would leave nodes with an ETag that they never refresh. The file's
change counter cannot tell an undone change from a checkpoint in WAL mode.

**Cost:** One GET, one PUT and one conditional manifest read more for each file that is read: one more round for one file, two in a
directory pass. A file whose metadata changed without a page costs a read of the record besides that of the manifest.
The record was at first under `sections/`, where the cleanup of earlier releases deleted it after 10 minutes.
They ignore its present key.

**Open:** a delayed pass of 68d8f78 writes no record. An attempt fenced in every pass that read the file. Against that release's
binary it stopped a small update, but not one that replaces most pages, which repeats its takeover while `state_id` is
unchanged. It also took a version for an unchanged file, and was discarded. `test_late_update_without_import_record` is expected to fail. It
removes the delayed pass's record instead of running 68d8f78, whose binary gave the same result.
The delayed pass can have stored nothing yet, so the later pass finds the same store as without it. The old code stops only at a new `state_id`, or at a format that it cannot read.
The first would need a new version in every pass that reads an unchanged file. The second is what finalization does, so only a store that is not finalized has the bug.

**Tests:** `test_late_update_after_last_pass`, `test_unchanged_file_read_again` and
`test_late_update_after_import_record_deletion` in tests/regressions.
