# A lost name without objects cannot be told from an unused one

**Found by:** a model testing the storage fixes: `lost_database_cannot_be_purged`,
`forced_first_import_revokes_tokens`.

**Symptom:** a forced purge of such a name left its rows on the owner. A forced import of an unused name revokes the
tokens that were issued before it.

**Cause:** only a database's prefix records that it existed, and which tokens it had revoked.

**Fix:** a forced purge of an absent name erases it on the nodes. It still exits with 3, although the report expected
0, because a mistyped name must not look erased.

**Open:** the revocation. Omitting it when no object remains would bring back `recovery/recovery_revives_revoked_token`,
which is worse. In an attempt, `revoke` wrote a marker outside the prefix, and the import revoked only if it found one. The test
passed, but a token that 68d8f78 had revoked read the recovered database, so it was discarded. A new option
would leave the released recovery steps unsafe.

**Cost:** that purge sends a request to each node.

**Tests:** `test_lost_database_cannot_be_purged`, `test_forced_first_import_revokes_tokens` (expected to fail).
