# `key rotate --all` hid that a secondary Vault key had refused to encrypt

Found by a model that tested the fix of [restores of Vault](vault-restore-locked-store.md), which caused it. No release had it.

**Symptom.** The command succeeded, so the operator trimmed the rotated secondary key. No process with that key started afterwards.

**Cause.** The rewrapping skipped each secondary key that refuses, since only `encrypt` told it the newest version.

**Fix.** After a refusal, the process asks Vault to decrypt its wrapping under the next version number. "version is too new" proves
that the wrapping has the newest version, which no trim removes. Any other reply fails the command, after its other work. So a
change away from a key that only decrypts still succeeds, unless that key has been rotated.

| Rejected option | Reason |
|---|---|
| Fail after every refusal | It refuses each change away from a key that only decrypts |
| Start without a secondary key that unwraps nothing | A healthy node could then fail the databases whose rings still need that key |
| Wrap the secondary's branch key with the primary key | In step 1 of a change, the old master key would open the new branch key |

**Cost.** One refused `decrypt` request at each start with such a key. If Vault changes that message, the command fails although
the key has not been rotated.

**Tests.** `test_trim_of_secondary_key_follows_successful_rotation` and `test_secondary_key_needs_no_encrypt_permission`.
