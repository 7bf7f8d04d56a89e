# A lost name without objects cannot be told from an unused one

**Found by:** a model testing the storage fixes: `lost_database_cannot_be_purged`,
`forced_first_import_revokes_tokens`.

**Symptom:** a forced purge of such a name left its rows on the owner. A forced import of an unused name revokes the
tokens that were issued before it.

**Cause:** only a database's prefix records that it existed, and which tokens it had revoked.

**Fix:** a forced purge of an absent name erases it on the nodes, and writes the tombstone of a recovery. Without that, the backup
never visited the name, and succeeded with its copy intact. It now fails for that name until it is forced, as after any loss of a manifest.
It does not follow by itself, because an interrupted recovery leaves the same tombstone, and the backup has the only copy.
The purge still exits with 3, also when repeated, although the report expected 0: a mistyped name must not look erased.

**Open:** the revocation. Omitting it when no object remains would bring back `recovery/recovery_revives_revoked_token`,
which is worse. In an attempt, `revoke` wrote a marker outside the prefix, and the import revoked only if it found one. The test
passed, but a token that 68d8f78 had revoked read the recovered database, so it was discarded. A new option
would leave the released recovery steps unsafe.

No fix meets both requirements. In an experiment, 68d8f78 created a database, revoked its tokens and backed it up. After the loss of its prefix, every
object of the source store was byte for byte as before the creation. The import has no other input: it does not know the
backup's URL, and an export has no mark. So it must act on an unused name as it does on that lost one. A flag for stores that this release created
does not help, since 68d8f78 writes the same format.

**Cost:** that purge sends a request to each node, and treats an unused name as any purged one: its tokens are revoked, and its creation waits up to 6 s
(`forced_purge_of_unused_name`). The name can be a lost one, whose revoked tokens must stay so. Every purge reads the manifest once more.

**Tests:** `test_lost_database_cannot_be_purged`, `test_purge_of_lost_name_reaches_backup`, `test_forced_first_import_revokes_tokens` (expected to fail).
