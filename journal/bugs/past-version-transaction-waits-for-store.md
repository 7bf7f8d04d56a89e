# `ROLLBACK` on a past version waited for the store

Found by a model that tested the fix of [a transaction that outlasted its database](saved-cursor-reports-unavailable.md),
which caused it. No release had it.

**Symptom.** While manifest reads failed, each request of an open transaction on a past version, through a node other than
the owner, waited 30 s and got `UNAVAILABLE`. That included `ROLLBACK`.

**Cause.** `TransactionManager::BeginRequest` checked in each request that the version still exists.

**Fix.** A request with only `COMMIT`, `END` or `ROLLBACK` skips the check. A request that only closes the stream never
ran it.

**Cost.** The transaction's other requests still need the store, which is a known issue. Without the check, they could
read a deleted database.

**Tests.** `test_end_of_past_transaction_needs_no_store`.
