# A node had the last copy of a branch key, and exited

Found by a model that tested the fix of [trimmed versions](trimmed-vault-key-version.md). Release 0.4.0 has it too.

**Symptom.** Vault's key was rotated and trimmed while a node ran. The node acknowledged commits, and its exit lost the store.

**Cause.** Only a start wrapped the branch keys again.

**Fix.** A node also does that each minute, and beside its shutdown. Each request has one attempt, and an error is at most a warning. A node
adopts a wrapping that another has stored, so a rotation adds about one object.

**Cost.** With Vault, one `encrypt` request for each node, branch key and minute. A Vault that gives no reply delays the exit by 5 s, or by up to 10 s
if a request was in flight, but not the handover.

**Limit.** It needs a token that is still valid and may encrypt, and it does not reach a backup. So the guide keeps its two commands before a trim.

**Test.** `test_running_node_follows_vault_rotation`, for the exit. No test waits for the minute.
