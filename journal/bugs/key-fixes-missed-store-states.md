# Fixes of keys missed moved keys, plain stores and restricted credentials

Found by a model that tested the fixes. No release has the last four.

| Symptom | Caused by the fix of | Cause | Fix |
|---|---|---|---|
| After a move of `keys/`, a process without a master key created plain databases | [Bindings](key-store-binding-refusals.md) | Only a store with a separate key store got `has-key-rings` | Every store with rings gets it. That costs one GET at each start |
| A forced purge of a mistyped name with a master key made a plain store refuse processes without one | [Plain tombstones](plain-recovery-tombstone.md) | The tombstone always got a ring, and the fleet with it | It gets one only if the store has rings, or encryption is required |
| `key rotate --all` and `backup` failed in a store of 0.4.0 if the credentials could not write `keys/branch/` | [Branch key copies](recovery-overwrote-branch-key.md) | Both required the copies | After a refusal, a current object with the same wrapping suffices |
| A refused backup run marks the key of the copy that it keeps | [Keys of recovered databases](backup-kept-key-of-recovered-database.md) | The rings are merged before the refusal | [Its own entry](refused-backup-marked-key.md) |
| `key rotate --all` and `backup` succeed although a secondary Vault key has refused to encrypt, so a trim locks that key's branch key | [Restores of Vault](vault-restore-locked-store.md) | Without `encrypt`, a process cannot tell whether the key has been rotated | [Its own entry](secondary-key-refusal-hidden.md) |

**Tests.** `test_keyless_process_creates_nothing_after_move_of_keys`, `test_purge_of_unused_name_leaves_store_plain` and
`test_creation_needs_no_write_of_a_branch_key`.
