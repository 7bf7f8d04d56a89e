# A recovery revives revoked tokens

Found by a model listing the caveats of the manual.

**Symptom.** After a store is recovered from a backup, the tokens that were revoked since the last run worked again, unless
the operator changed the signing key, as the guide says.

**Cause.** The revocation is in the lost manifest.

**Fix.** Each backup run writes `pending` to the destination's object `recovery-time`. The first node that starts there
replaces it by the current second, and `Authenticator` refuses every database token with an earlier `iat`. A revocation
returns only after its own time has passed, so that second follows every completed one, and nothing has to wait.

**Rejected.** A revocation at the first takeover of each copy comes too late for reads, and at an arbitrary time. Deriving
the recovery from `backup-source-id` would have revoked all tokens at the upgrade of a store that was recovered long ago.

**Cost.** One GET at a node's start and in each backup run. A recovery ends all dated tokens, as the key change did. If
0.4.0 recovers a backup of this release, the first upgraded node ends them.

**What remains.** A token without `iat` equals one that is issued after the recovery. Refusing it would lock out for good
every issuer that omits the claim and has changed its key, as the guide said. So those issuers still change the key, and
`test_recovery_keeps_undated_token_revoked` is an expected failure.

**Tests.** `test_recovery_keeps_token_revoked` and `test_each_recovery_ends_only_earlier_tokens` in
`tests/regressions/clients/test_access_after_revocation.py`.
