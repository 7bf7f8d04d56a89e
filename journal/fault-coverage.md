# Why the session test and the fault test missed lost data

Both passed on 68d8f78, in which models then found losses. Sessions had small cached databases, ample memory and
few cold first statements. The fault test had no savepoints or virtual tables, and its clients stopped a
transaction at the first error. The additions change no existing seed, client or limit.

| Addition | On 68d8f78 | With the fixes |
|---|---|---|
| `session_test.sh --faults` | 40 of 40 sessions differ: 19 by a NULL after a refused allocation, 8 by missing tables, 4 by damage that `integrity_check` reports after a failed read. The other 9 were not classified; that build also let a transaction commit after a refused query. | No difference in 125 sessions, with 608 failed reads and 1,040 refused allocations |
| The fault test's savepoint clients, in the short run | Two of four tenants are erased (bugs/savepoint-erases-database.md), and one acknowledged `COMMIT` saves nothing (bugs/commit-after-undetected-rollback.md) | No violation in two short runs, or in one with 141 faults |

`--faults` selects other sessions, because one more random draw would change the session of every existing seed.

## The simulator's two weaker checks

Both are from the review of 4fd6a8e in fault-test.md. The product needed no change.

- `HasAcknowledgedWriteAfter` is again its first version, which also counts rows that a later request commits.
  4,000 SQL schedules pass.
- The tolerance of a commit's time again grows only with the commit's duration. Its factor is the clock's actual
  drift, where the first version had 3. 20,000 engine schedules pass.
