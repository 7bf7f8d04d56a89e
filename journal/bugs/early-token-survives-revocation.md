# A token from a fast clock survived its revocation

Found by a model that tested the known caveats: `known/early_token_survives_delete`.

**Symptom.** With an issuer's clock 4 s ahead, a token still worked after `revoke`, and read the next database of its name.

**Cause.** Nodes tolerate an `iat` that is 5 s ahead, but a revocation ended at the current second.

**Fix.** A revocation includes the next 5 s, and so does a deletion once its name is reused. Both operations wait until that time has
passed, so that a token which is issued afterwards works. No shorter wait is possible: the old token equals one that a
correct clock issues 4 s later.

**Cost.** `revoke` takes up to 6 s, during which no token of the database works. So does a create, import or fork within 6 s of its name's deletion.

An undelete is such a reuse if another database has had the name since, and waits in the same way.

**What remains.** An issuer that is over 5 s ahead. Its token equals one that a correct clock issues after the
revocation, so no node can refuse only the first. `test_token_of_fast_clock_ends_with_revocation` is an expected failure.

**Tests.** `test_early_token_survives_delete`, `test_early_token_survives_forced_undelete` and
`test_early_token_survives_delete_and_undelete` in `tests/regressions/`.
