# A transaction on a past version waited for the store

Found by a model that tested the fix of [a transaction that outlasted its database](saved-cursor-reports-unavailable.md),
which caused it. No release had it.

**Symptom.** While manifest reads failed, each request of an open transaction on a past version, through a node other than
the owner, waited 30 s and got `UNAVAILABLE`. That included `ROLLBACK`.

**Cause.** `TransactionManager::BeginRequest` checked in each request that the version still exists.

**Fix.** A request with only `COMMIT`, `END` or `ROLLBACK` skips the check. A request that only closes the stream never
ran it. Any other request waits at most 1 s for the manifest, and then checks the last known one. Later requests do not
wait again for the same read. A prompt error would keep the limit of 1 s for a deleted database, but would fail queries that
0.4.0 answers, and that a transaction on the current version answers too.

**Cost.** While the store does not answer a node, an admin's open transaction there can read a database that has been deleted.
A database token's [own check](access-outlasts-token.md) still needs the store, as in any open transaction, and so does a new
transaction.

**Tests.** `test_end_of_past_transaction_needs_no_store` and `test_past_transaction_continues_in_store_outage`.
