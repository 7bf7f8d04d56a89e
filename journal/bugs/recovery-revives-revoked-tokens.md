# A recovery revives revoked tokens

Found by a model listing the caveats of the manual. **Open.**

**Symptom.** After a store is recovered from a backup, the tokens that were revoked since the last run work again, unless
the operator changes the signing key, as the guide says.

**Cause.** The revocation is in the lost manifest.

**Remedies considered.** Neither was built. A revocation at the first takeover of each copy comes too late for reads, which
need no takeover. It also comes at an arbitrary time after the recovery, and would end the tokens that were issued in
between. A sound fix stores one recovery time for the whole store, which every check of a copy's tokens then reads.

**Test.** `test_recovery_keeps_token_revoked` in `tests/regressions/clients/test_access_after_revocation.py`, an expected
failure.
