# Reserving a database before a commit whose refusal comes too late

Some drivers [ignore the result](bugs/late-commit-refusal.md) of the commit of a statement with `RETURNING`, and SQLite commits an
earlier WAL file whatever follows. A local commit rarely fails, but a node takes a database from an unleased writer at once.

| Option | Result |
|---|---|
| Acquire a lease for such a write, and release it when idle | Not built. A lease belongs to an engine, so this needs a second engine with its own caches, and moving a connection between the two. After `_exit`, the next writer [waits for the lease](bugs/child-inherits-lease.md) |
| Write `reserved_until` first, once the process has had to request a release | 0 of 40 rows lost in six runs, if the node had written before. Otherwise the node's first write still lost a row, and would for each process |
| Write it whenever the store has a lease object | Chosen |
| Always write it | Not built. A store without nodes would pay as the idle node's row below does |

The field already made writers wait after a requested release. It now also applies while the manifest names an unleased owner. Every later
manifest clears it, so a transaction that ends without a commit writes one. It expires after 1.5 s, so an exit or an open cursor blocks nobody
for longer. A lost race for the reservation is `SQLITE_BUSY`, before any row.

A process lists one key below `nodes/`. It remembers a lease forever, and an empty or failed listing for a minute. A failure counts as a lease.

Three runs of 40 inserts with better-sqlite3's `get()`, on the rig's `reference` profile, with twelve runs sharing four CPUs:

| Node | Version | Rows lost | Errors | Seconds | Node's slowest write, s |
|---|---|---|---|---|---|
| Writes every 0.2 s | 0.3.0 | 4, 7, 8 | 4, 7, 8 | 10.8 to 11.9 | 1.5 to 1.6 |
| | Reservation | 0 | 0 | 17.5 to 19.7 | 2.1 to 3.3 |
| Writes continuously | 0.3.0 | 4, 6, 6 | 4, 5, 6 | 11.3 to 14.0 | 1.2 to 2.0 |
| | Reservation | 0 | 0 | 22.9 to 24.1 | 2.2 to 3.6 |
| Idle | 0.3.0 | 0 | 0 | 8.6 to 9.3 | |
| | Reservation | 0 | 0 | 11.9 to 12.7 | |
| None | 0.3.0 | 0 | 0 | 8.9 to 9.2 | |
| | Reservation | 0 | 0 | 9.1 to 9.4 | |

No write of the node failed.

## Its effects on other writers

A model that tested the first version found three regressions.

| Trigger | Result | Fix |
|---|---|---|
| A process loops on statements that last 0.3 s, with a fast store | A node's write and a command failed after 10 s. Two reservations are one round trip apart, and the waiting writer polled every 100 ms | It polls an unleased owner's reservation after 2 ms. A command's second attempt, which has a lease, publishes its takeover first, and repeats that when it loses. Of 59 writes beside such loops, none failed, and the slowest took 3.9 s |
| Another process of the machine runs a statement with `RETURNING` that changes nothing | An open transaction or cursor kept the earlier manifest, so its write failed | The machine's lock records a reservation as it does a commit |
| The previous owner publishes a flush during the transaction | The reservation lost to it, and the commit failed with `SQLITE_IOERR_LOCK` | A reservation is repeated as [a commit is](extension-processes.md) |

A later test found that a node's interactive transaction lost to a process that kept writing: its takeover was sent only with
its commit, and 6 of 8 got `FENCED` at `COMMIT`. A node repeats only a request that is a whole transaction. So every other write now
publishes its takeover first if any owner has written in the last 10 s, and 8 of 8 commit (`test_node_transaction_beside_a_busy_program`).

The waiting writer still has to win a race, once for each statement. Ignoring reservations after some seconds would bound its wait,
but lose the unnoticed commit again.

A reservation only delays a takeover, which the Spin models allow at any time, so they are unchanged.

## What remains

**Not covered:** a statement, cursor or blob that lasts over 1.5 s; the first minute of a store's first node; a takeover by a command or another
machine in a store without leases; a node of 0.3.0, which obeys the field only without an owner; and an exclusive lock that SQLite takes
before the commit. Renewing the reservation would let an open cursor block all writers. The size limit cannot be checked before the first
row, because the VFS sees no appended page until the commit.

**Tests.** `test_reservation.py`, `test_returning_hides_failed_commit`.
