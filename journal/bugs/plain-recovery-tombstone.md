# A recovery stored a plain tombstone in an encrypted store

Found by a model that tested the fix of [processes without a key](keyless-process-in-encrypted-store.md).

**Symptoms.** With `COLDPAGE_REQUIRE_ENCRYPTION=1`, which that fix added, `import --force` of an unused name blocked the name, and failed every
command for all databases. Without the master key, it was refused only after it had made an encrypted name unreadable. Release 0.4.0 accepts
that import.

**Cause.** The tombstone of a recovery is the one manifest that no takeover precedes, and only a takeover created the ring.

**Fix.** The recovery creates the ring first, or without a master key makes the check of a creation. So `delete --purge --force` of a lost name
also needs the master key in a store with keys.

**Test.** `test_recovery_stores_no_plain_tombstone`.
