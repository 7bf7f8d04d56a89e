# A transaction could prevent its token's revocation

Found by a model that tested the limits: `limits/revoke_blocked_by_token`.

**Symptom.** A client kept `BEGIN IMMEDIATE` active. Revoke, a write block, delete and purge failed with `BUSY` at each attempt.

**Cause.** They waited for the writer lock like any writer, and a transaction has only idle timeouts.

**Fix.** A change that starts a new epoch preempts after 5 s (`Ownership::IsPreempted`). The owner then closes each stream
and interrupts each request that holds the lock, until the change has it. Another process asks for that at
`/internal/preempt/`. A change that its manifest check would refuse, such as a signup with an existing name, preempts nothing.

Rejected by argument: publishing without the writer lock, which would allow two commit queues in one process.

**Cost.** `configure`, `revoke`, `delete`, `restore` and a replacing import or fork roll back a transaction that delays them for 5 s.
A command that cannot reach the owner over HTTP adds the request `!NAME` to its lease, for which an earlier build logs a warning.
An owner that is the extension or an earlier build behaves as before.

A model checking requests against the promises found `preemption_fails_waiting_write`: writes that only waited for the lock got
`LIMIT_EXCEEDED`. The statement watch runs on another thread, so it stopped every request that might hold the lock. It now reads an atomic
flag of the session. The test has that name.

**Tests.** `test_revoke_blocked_by_token` in `tests/regressions/`; `tests/cluster/test_preemption.py`;
`test_transaction_on_unreachable_owner_blocks_revoke`.
