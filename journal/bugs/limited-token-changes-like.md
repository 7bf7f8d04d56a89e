# A limited token violated constraints through case_sensitive_like

Found by a model testing tokens: `keys/data_token_bypasses_check`.

**Symptom.** After `PRAGMA case_sensitive_like = ON`, a `data` token committed a row against a `CHECK`, and rows that a
partial unique index lacked.

**Cause.** The pragma replaces the function `like`, also inside the schema. The sandbox refused only `ignore_check_constraints`.

**Fix.** It refuses both. The sandbox allows only listed pragmas, and none of its other settings changes what a constraint
or an index computes. `recursive_triggers` and `secure_delete` stay allowed, since frameworks set them at each start.

**Cost.** A limited token cannot make its own queries case-sensitive with that pragma. `GLOB` does that.

**Test.** `test_limited_token_cannot_change_like`.
