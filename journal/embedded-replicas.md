# Embedded replicas

## Problem

Turso's client sends an opaque revision, so a node can answer with the difference of two versions. libSQL's client instead has a generation and a frame
number, each of 32 bits. It needs consecutive frame numbers, and visits every generation, with a request and a checkpoint for each. Any node must
give a frame the same number, with no state but the history, of which the start expires.

## Options for a generation

None but the last was built.

| A generation is | Failure |
|---|---|
| One version | Two requests and a checkpoint for each commit. A replica that is 1,000 commits behind needs minutes on a node that must read the manifest. |
| Everything since the replica's first download | The WAL never shrinks, and the frames cannot be counted once that version has expired, however current the replica is. |
| A block of version numbers | An idle database's block starts at an expired version, so neither a new replica nor a current one can continue. |
| A quarter of an hour | Chosen. The version at its start is retained for a whole restore window, also in an idle database. |

A generation must be closed before a client leaves it, or a commit in flight could still be dated in it. The barrier that settles a time does that, at most once in a generation.
Ten bits of the number identify the database. Without them, a replica of a deleted database would mix its pages with those of a new one of that name.

A replica's schema cookie is a hash of its schema, because a forced import can keep the cookie and change the schema.

Partial replicas need a Roaring bitmap decoder and an experimental client option, so they are refused.

## Bugs from a review

- After a recovery from a backup, libSQL's replica silently combined lost pages with new ones, because the copy has its source's identity. The identity now includes a count of recoveries.
  A copy counts as recovered before its takeover too, so that the takeover changes nothing for a new replica.
- A generation that began while the database was deleted had no base, so an undelete ended every replica, and refused new ones until the next generation. Its base is now the undelete.
- A node whose clock was behind another's took the next generation for that of another database. It now reads the manifest again.
- Version 0.7.2 of Turso's client sends `COMMIT` whether or not the push's statements have succeeded. The other rows and the change id were saved, and the next pull removed the
  failed row from the replica. A node now recognizes that batch by its first two statements, and refuses its commit after an error. The client's later source gets the same effect from
  step conditions. It ignores the error of a duplicate column, so the node does too.
- That fix left two cases. A `COMMIT` that fails on a deferred foreign key leaves the transaction open, and the client sends no `ROLLBACK`, so the next writer waited 2.1 s for the idle
  timeout. The stream now closes. A trigger's message that began like the error of a duplicate column was ignored too, so only `ALTER TABLE` now has that exception.
- Open: that client also pushes the rows that a trigger has written. Running a push without triggers would skip a trigger that the replica has not yet pulled.
