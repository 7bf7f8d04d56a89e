# One damaged reply of a key server replaced the branch key

**Found by:** a model testing the operator's tools: `damaged_vault_reply_replaces_branch_key`.

**Symptom:** after a rotation in Vault, a process with one changed character in a `decrypt` reply stored that secret as the newest
wrapping. No later process opened any database. At a store's first start, such a secret wrapped the first rings.

**Cause:** an unwrapped key has no checksum.

**Fix:** `CallKeyServer` sends each `decrypt` of Vault and KMS twice, concurrently, and repeats both if the results differ. `RewrapKeys`
unwraps a new wrapping before it stores it, since an `encrypt` request can be damaged too.

**Rejected:** opening the fleet's ring as the check. A first start has none, and during a change of the master key the new branch key has
wrapped nothing, but is about to wrap every ring. A stored check value would be missing for the keys of 0.4.0.

**Cost:** one more `decrypt` for each branch key at a start, in the same round, and two after a rotation in Vault. Equal damage of both replies
is not detected.

**A regression of this fix** (`vault_quota_prevents_start`, found by a model): with a Vault quota of one request a second, no attempt got both replies, so no
process started. The replies are now kept across attempts, a repetition sends one copy, and any two equal replies confirm the key. After the first reply,
the limit is ten attempts instead of five. A server that never replies fails as early as before.

**Tests:** `test_damaged_vault_message_loses_no_key`, `test_process_starts_if_vault_refuses_most_requests`.
