# A deferred transaction in the request of an earlier write was not queued

Found by a model that checked requests against the promises: `record/transaction_after_write_not_queued`.

**Symptom.** After `[INSERT, BEGIN, SELECT]`, another writer did not wait, and the transaction's first write got `SQLITE_BUSY`.

**Cause.** The transaction inherited the shared lease of the earlier write.

**Fix.** After the request, that lease is released. If the transaction has read, it takes an exclusive one, unless other
transactions are queued: its snapshot would be stale after a wait.

**Cost.** Such a transaction delays writers as any other deferred one does.

**Test.** `test_transaction_after_write_is_queued`.
