# A deferred transaction in the request of an earlier write was not queued

Found by a model that checked requests against the promises: `record/transaction_after_write_not_queued`.

**Symptom.** After `[INSERT, BEGIN, SELECT]`, another writer did not wait, and the transaction's first write got `SQLITE_BUSY`.

**Cause.** The transaction inherited the shared lease of the earlier write.

**Fix.** After the request, that lease is released if the transaction is empty. If it has read, the lease becomes exclusive in place, unless other
writers share it. A first version released it and took a new one. A model testing that found `write_then_read_drops_queue_lease`: a waiting
transaction got the lease, and then `SQLITE_BUSY` from this one's write.

**Cost.** Such a transaction delays writers as any other deferred one does.

**Tests.** `test_transaction_after_write_is_queued`, `test_write_then_read_keeps_queue_position`.
