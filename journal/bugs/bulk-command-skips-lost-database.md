# Bulk commands skipped a lost database, or listed one twice

**Found by:** a model testing the operator's tools, and one comparing the code with the stores' documentation.

**Symptom:** jobs, `usage --all` and `key rotate --all` succeeded for a database without a manifest, and so did a `backup` that had only a
placeholder of it. Without `--on-nodes`, a database that was deleted after the listing failed. A prefix on two pages of Azure was listed
twice.

**Cause:** `NO_SUCH_DATABASE` stands for both a tombstone and a missing manifest, and each command guessed which.

**Fix:** `CheckManifestIsNotLost` decides for a listed name, and all those commands call it. `backup` accepts a lost source only beside a
live copy. A listing drops a name that equals the previous one.

**Cost:** one more manifest read for each deleted name that a command meets.

**Tests:** `test_lost_database_fails_on_nodes`, `test_deleted_database_is_skipped`, `test_repeated_prefix_is_listed_once`,
`test_placeholder_is_no_copy`, `test_rotation_fails_for_lost_database`.
