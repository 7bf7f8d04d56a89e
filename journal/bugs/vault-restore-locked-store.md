# A restore of Vault locked the store, and lost a backup

Found by a model that tested the fix. The fix of [trimmed versions](trimmed-vault-key-version.md) caused all four, so no release has them.

| Symptom | Cause | Fix |
|---|---|---|
| After Vault was restored to a state before a rotation, no process opened the store or its backup | A start read only the newest wrapping of each branch key | It tries each wrapping, from the newest. A transient error ends that. The current object gets the one that works, so 0.4.0 starts again too |
| A backup that 0.4.0 had created was lost for good | Its only wrapping was overwritten before it had a copy, and a run copied only the source's newest | The one function that replaces a wrapping stores its copy first. A run copies every wrapping |
| `key rotate --all` failed if the secondary Vault key could only decrypt | The rewrapping ended at the first error | It skips a secondary key that refuses |
| Credentials that cannot write `keys/branch/` created no database in a store of 0.4.0 | A new ring required the copy | After a refusal, the current object suffices |

A restored Vault reuses version numbers for other keys, so a copy's name also has the checksum of its wrapping. Replacing the copy that Vault
rejects would have been shorter, but loses the store if that restore is undone.

**Cost.** A backup run lists the source's branch keys, and takes two GETs for each wrapping. After a restore of Vault, a start sends one more
`decrypt` request for each newer wrapping.

**Tests.** `test_each_state_of_vault_opens_store_and_backup`, `test_first_backup_gets_earlier_wrappings`,
`test_secondary_key_needs_no_encrypt_permission` and `test_creation_needs_no_write_of_a_branch_key`.
