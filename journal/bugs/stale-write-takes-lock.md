# A refused stale write failed the transaction that had the lease

Found by the fault test (fault 31), and reproduced by a model: `known/stale_write_fails_queued_transaction`.

**Symptom.** A queued transaction got `SQLITE_BUSY` although nobody else committed.

**Cause.** A stale transaction took the writer lock before its refusal, and an upgrade never waited for that
lock.

**Fix.** A node refuses a stale upgrade before it takes the lock, and `WaitForCurrentWriter` leaves a free
lock alone. A transaction that has waited for a writer also waits in its upgrade, within the same 10 s.

**Cost.** None.

**Test.** `test_stale_write_fails_queued_transaction`.

`application/first_transaction_busy_after_wake`, which a model found with an application, had the same
symptom: a `describe` took the snapshot without a lease. It takes one since [the pragma
fix](pragma-classification.md), as `test_first_transaction_busy_after_wake` shows.
