# Azure's soft delete kept destroyed keys

Found by a model that compared the code with Azure's documentation. Release 0.4.0 has it.

**Symptom.** `key destroy` succeeded, although each overwrite of the ring had left a recoverable snapshot.

**Cause.** Nothing looked for old versions of the ring.

**Fix.** The command ends by listing the ring with its snapshots, versions and soft-deleted copies, and exits with 6 if there is one. Reading
the account's settings would need a further permission, and miss copies from before a change. Deleting them for good is
possible only if the account allows it.

**Cost.** One LIST for each destruction.

**Limit.** Azurite has snapshots but no soft delete, and Azure itself is untested. S3's versions are not listed, which needs a permission
beyond the documented policy.

**Tests.** `test_destruction_fails_while_the_ring_has_an_old_version`, on Azurite, and `AzureProtocolTest.ListsEachOldVersion`.
