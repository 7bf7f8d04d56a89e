# The previous release ignored settings

**Found by:** a model testing the operator's tools: `operator/old_node_ignores_settings`.

**Symptom:** on a finalized store, an old node accepted revoked tokens and wrote a blocked database.

**Cause:** only deleted databases selected the manifest version that it refuses.

**Fix:** settings do too, from the database's next manifest write.

**Cost:** the previous release cannot read such a database.

**Tests:** `test_old_release_ignores_settings`.
