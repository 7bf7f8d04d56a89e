# Deferred transactions that read before they write

## Problem

`@prisma/adapter-libsql` 7.10.1 calls `transaction("deferred")` for every transaction, and has no option
for another mode. The client sends a batch of `BEGIN DEFERRED` and the first statement, then each
statement, then `COMMIT`. Concurrent transactions all read one version, and all but one get `SQLITE_BUSY`.
The client has the rows by then, so the node cannot repeat the transaction. It has to wait before it reads,
when the node does not yet know whether it will write.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Let the write wait for the writer lock | The holder's commit makes the snapshot stale anyway |
| Repeat the reads on the new version, and continue if the rows are equal | Fails for a counter, which is the common case |
| Treat the transaction as `IMMEDIATE` | A reader blocks every writer, and is rolled back after 2 idle seconds |
| The same, but take the lock away from a reader after a second | A read would start a takeover, fail while the owner is down, and need a second path for a lock timeout |
| An advisory lock with leases, in front of the writer lock | Chosen. Isolation does not depend on it, so an expired lease or a wrong hint costs only a `SQLITE_BUSY` |

Writers share that lock until their commits are published, so that the next holder reads a current
snapshot. They are queued behind the first exclusive lease instead of the last, so idle readers cannot add
up to more than 1 s for them.

At first each writer renewed only its own lease, and those that waited for the writer lock expired. Of 20
`IMMEDIATE` and 40 deferred transactions at once, 21 committed in each of three runs. A renewal now covers all
granted leases, and all 60 commit.

An ORM that wraps its reads in transactions would run them one at a time. So a first query that has begun
16 transactions without a write takes no lease. One write ends that for good, because "find or create"
writes rarely.

A client that interleaves transactions on one thread waits for whole leases. The session test does, and
took 7 s instead of 3 s for 1,500 statements. So the lease time is an option, and that test shortens it.

## Figures

One node, the `reference` store profile, five transactions for each adapter, three runs of each build on
a busy machine. "Before" is the previous release. The read-only transactions sleep for 20 ms.

| Workload | Before | Now |
|---|---|---|
| 4 adapters increment one row | 4 or 5 of 20 commit | 20 of 20, in 2.1 to 2.3 s |
| 16 adapters increment one row | 4 or 5 of 80 commit | 80 of 80, in 8.6 to 9.2 s |
| 16 adapters only read | 0.42 to 0.49 s | 0.74 to 0.80 s: the first 16 run in turn |

The rate of 9 transactions a second is that of the store. Rows reach a client only once the commit that
they were read from is saved, so each transaction takes one manifest write.

## An abandoned writer

In the fault test, a client lost its entry node before `COMMIT`. Its lease ended after 1 s, but it kept the writer lock for
10 s, because an upgrade never waits and so never counted as a waiting writer. 150 later transactions failed at once. A
transaction whose first query has led to a write before now passes through the writer lock at its first write, which ends the
idle holder after 2 s. It keeps its lease meanwhile, so it alone fails if the holder commits. Waiting at the first read was tried
first: a transaction that only read then rolled back a writer that paused for 2 s.

One of eight restarts also gave `SQLITE_BUSY`: a first read ran on the successor while the draining owner still committed.
That stays. The successor does not know the query, and taking ownership for every first read would make reads wait for failovers.
