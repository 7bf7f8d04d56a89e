# A libSQL replica reads and writes through two connections (open)

**Found by** a model testing clients, with libsql 0.5.29. 0.4.0 has it too.

| Symptom | Expected failure |
|---|---|
| A transaction added 10 and then 20 to a balance of 100 and committed 120, because its `SELECT` was prepared before `BEGIN`. | `test_replica_query_reads_its_transaction` |
| `SELECT last_insert_rowid()` was 0 after an insert. | `test_replica_reads_last_insert_rowid` |
| After `PRAGMA case_sensitive_like=ON`, a `SELECT` found one row, and a `DELETE` with the same condition removed two. | `test_replica_pragma_applies_to_writes` |

**Cause.** In `prepare()`, the client binds a read outside a transaction to its local file, and runs such pragmas there. Only the other statements reach a node.

**Why a node cannot refuse it.** The read and the pragma send no request. The node receives `BEGIN`, two updates with constant values and `COMMIT`, as from a
program that computes those values itself. It could only change the file, by answering the sync after each write with the transaction's uncommitted pages.
A sync names no stream, so other replicas would get them too, and the client cannot take frames back after a rollback.

The manual promised `UNSUPPORTED` for these cases, which holds only without a replica. It now states the rules.
