# The previous release ignored settings

**Found by:** a model testing the operator's tools: `operator/old_node_ignores_settings`.

**Symptom:** on a finalized store, an old node accepted revoked tokens and wrote a blocked database.

**Cause:** only deleted databases selected the manifest version that it refuses.

**Fix:** settings do too, from the database's next manifest write. An idle database whose settings 68d8f78 stored has
none, so `upgrade --finalize` on a finalized store rewrites those. Until then, no code of this release need run on it.

**Cost:** the previous release cannot read such a database. The repeated command reads every manifest.

**Tests:** `test_old_release_ignores_settings`, `test_old_release_ignores_earlier_settings`.
