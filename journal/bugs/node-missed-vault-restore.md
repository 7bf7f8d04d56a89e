# A node's exit lost the store after a restore of Vault

Found by a model that tested the fix of [running nodes](running-node-missed-vault-rotation.md).

| Symptom | Cause | Fix |
|---|---|---|
| Vault was restored to a state that opens no stored wrapping. A node still had the branch key, but its exit lost the store. Release 0.4.0 has that too | The rewrapping skipped each version that was not higher, and adopted another node's wrapping without a check | A node decrypts its wrapping in each period, and replaces it after a refusal. It adopts only a wrapping that decrypts |
| After a rotation, a stalled key store delayed a node's exit by 62 s. That fix caused this | Only the requests to Vault were limited | The task's store requests have a timeout of 5 s, and the first failure ends it |

**Cost.** A node sends one `decrypt` request each minute for each Vault key. A key store that always takes over 5 s gets new wrappings only from
starts and commands.

**Tests.** `test_running_node_follows_vault_restore` and `test_stalled_key_store_delays_exit_by_one_timeout`.
