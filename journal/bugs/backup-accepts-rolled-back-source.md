# A backup followed a source that was rolled back

**Found by:** a model testing the operator's tools: `backup_accepts_rolled_back_source`.

**Symptom:** the source was restored from a disk snapshot, and then written. Once its version passed the copy's, an unforced backup
replaced the only copy of the lost commits.

**Cause:** an equal `origin_id` counted as proof of descent, and so did an equal end of the previous epoch.

**Fix:** every changed database gets both comparisons of [restarted-manifest.md](restarted-manifest.md): the `commit_id` that ended the
epoch before the copy's, and the number and time of the copied version in the source's history.

**Cost:** a read of an archive leaf and its index nodes, if the copied version has left the source's log.

**Test:** `test_backup_accepts_rolled_back_source`.

## Rollbacks without the copied version

Those comparisons missed a lost label or delete, and a lost commit whose number had expired or whose database was deleted. `src/db/manifest/manifest_ancestry.cc` and the backup now use more evidence:

| Evidence | Lasts |
|---|---|
| The first write after a rollback starts an epoch with a version number that the copy has passed. Manifests record these starts | 32 takeovers |
| The copied version ended before the copy's number, or has another time in a deleted database's history | The restore window |
| The source continues a lineage that the copy has ended | Until its next restore, import or delete |
| An earlier run has refused the database, and recorded that in the copy. Before, a scheduled job failed for a week and then replaced it | Until a forced run |

**Cost:** up to about 400 bytes in a manifest, one GET after a delete, and one manifest write at the first refusal. Earlier releases preserve the new fields.

Over 32 takeovers and the expiry of that version leave no evidence: a bounded manifest then equals that of an ordinary database with a
monthly backup. A run now [refuses both](../backup.md#proof-instead-of-timeouts), and `--accept-unproven-history` continues the monthly one. A record of each run in the source
would break the promise that a backup writes only `store-id` there.
A lost label, and a lost commit before a reversible delete, needed [more records](../backup.md#records-of-creations-and-removed-labels).
A backup by an earlier release ignores the recorded refusal: in a run, 68d8f78 exited with 0 and replaced the copy. That has no test, since the tests
build only a23bdae, which has no `backup`.

**Tests:** `test_backup_replaces_rolled_back_change`, `test_backup_follows_writers_of_both_releases`, and those of `test_backup_proof.py`.
