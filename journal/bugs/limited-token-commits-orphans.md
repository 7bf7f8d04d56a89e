# A limited token committed orphans

Found by a model listing the caveats of the manual.

**Symptom.** A `data` or `tables` token ran `PRAGMA foreign_keys=OFF`, and deleted parent rows. A `tables` token thereby
broke tables that it could not even read.

**Cause.** The pragma was allowed, because clients send it, and nothing replaced the check that it turns off.

**Fix.** `ForeignKeyPolicy::RunCheckedChange` records the orphans before such a token's first unenforced change, and the
commit is refused if it adds any. A statement outside a transaction gets one. Refusing the pragma would have broken a
`REPLACE` of a parent row, and ignoring it would have cascaded.

**Cost.** Such a transaction reads every child table twice. The fix caused [two regressions](orphan-check-reveals-keys.md).

**Tests.** `tests/regressions/clients/test_limited_token_orphans.py`.
