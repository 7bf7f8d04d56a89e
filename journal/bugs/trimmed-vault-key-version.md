# Trimming a Vault key's old version lost every database

Found by a model that compared the code with Vault's documentation, and reproduced with a real Vault.

**Symptom.** After a rotation of the transit key and a trim of its first version, no process could open the store or its backup, even after
`key rotate --all`.

**Cause.** Nothing wrapped the branch key again.

**Fix.** Each process wraps the branch keys again at its start, and stores a result that has a newer version. A token that can only decrypt skips
that, but fails `key rotate --all`. A backup gets its source's wrapping, and fails if it cannot bring a key of its own to that version.
Vault's 412 is now repeated, as its documentation asks.

**Limit.** Coldpage gets no call when Vault trims a version. If no process has run since the rotation, the trim still loses the store
([running nodes follow it](running-node-missed-vault-rotation.md)), so the guide names the two commands that precede it. Raising `min_decryption_version` first, which Vault requires, can be undone.

**Cost.** One `encrypt` request at each start.

**Tests.** `test_trimmed_vault_key_version_loses_nothing` and `test_vault_token_that_only_decrypts_fails_only_the_rotation`.
