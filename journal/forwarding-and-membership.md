# Forwarding and membership

## Problem

Reads of a paused node's tenants must succeed within 600 ms at p99, and a cold query takes up to
300 ms of that. A healthy scan can take minutes, so the time without a reply says nothing. Membership
must cost about the same with 1,000 nodes as with 200, and a LIST costs as much as a PUT.

## Detecting a stopped node

| Option | Verdict |
|---|---|
| Run the read locally too after a fixed delay | Duplicates every slow cold query and every scan. |
| One acknowledgement when the request blocks | Misses a node that stops after sending it. |
| Ping all peers | Grows with the cluster, and is mostly idle traffic. |
| `102 Processing` every 80 ms while a forwarded request runs | Chosen. A warm query sends none. |

A read gives up after 240 ms of silence, and a write after 2 s, because giving up on a write makes
its outcome unknown. A write is sent again only after a failed connect, an incomplete send or a 421
reply. Whether a request can write is decided from its tokens, and anything unrecognized counts as a
write. A first version missed the write in `SELECT $a(') ; DELETE FROM t; --'`, since SQLite allows
quotes inside a parameter's Tcl suffix. Release 0.1.0 still missed one after U+FEFF, and ran it twice.
The tokens are therefore only a hint now: the executing node refuses the commit of a request that was
sent as a read, with status 428, and the entry node then sends it as a write. The header field marks
writes, not reads, so a read from a node of 0.1.0 cannot commit either. Its writes are recognized by
their `Expect` field.

Seconds from the fault to the first success through another node; three nodes, reference profile,
one run each:

| Fault | Read | Write |
|---|---|---|
| SIGKILL | 0.05 | 3.9 |
| SIGSTOP | 0.35 | 4.2 |
| SIGTERM | 0.11 | 0.36 |
| No replies from the store | 0.01 (cached) | 7.5 |

The last case took two lease durations: the node stopped serving when its lease expired, and only then
did another node start to watch the lease. [scale.md](scale.md) has the fix for that, the handshake that
now precedes a write, and the directory that replaced the listing by every node below.

A transaction whose entry node dies stays open on a healthy owner. With only the 10 s idle timeout
and a 5 s lock wait, the fault test saw hundreds of `SQLITE_BUSY` errors there. Such a transaction is
now rolled back after 2 s of idleness if another writer or a release waits.

## Membership

| Option | Store requests of one node every 6 s, with N nodes |
|---|---|
| List, and read every lease | N + 1 |
| List, and read a lease at the first forward to its node | 1, but that forward waits 100 ms more, and in a large cluster most forwards are first ones |
| List; a changed ETag means alive; read only new or suspected leases | 1 for each 1,000 leases. Chosen. |

The listing alone would need 6 to 12 s to show a departure, which a rolling restart would pay for
every node. So a node also announces its start and its SIGTERM to each member directly. That costs
N small requests once, and nothing depends on their arrival.

The first version announced only at start. A node that was paused and revoked then stayed unknown to
its peers for up to 6 s after it resumed, and the fault test saw 59 of its batons refused. It now
announces itself after every pause or loss of its lease, and peers keep the URLs of removed members.

## Returning a database to its placement node

A release waits up to 3 s for requests that have saved a commit, and the interim owner forwards all
others. A request pins ownership under the writer lock, before its first commit is queued, so a
release that holds that lock and counts no pin interrupts no request.

The [fault test](fault-test.md) failed on seed 1. Three scripts of two commits each were on an interim
owner when the paused placement node resumed. The release took the writer lock between their commits.
A request that has saved a commit cannot be sent again, so they took the database back, about 0.8 s for
each transfer. Two were still there when the node was killed 2.4 s later, and their outcome was unknown.

| Option | Verdict |
|---|---|
| Fail the rest of the script with `PARTIALLY_SAVED` | An error without a fault, also in rolling restarts. |
| Forward the rest of the script | It depends on connection state, such as `last_insert_rowid()` and temporary tables. |
| Hold the writer lock for the whole request | Scripts would no longer share manifest writes. |
| Forward every write that reaches a node other than the placement node | Fix 11 of the fault test, which gained nothing. A failover can pay a second forwarding timeout. |
| The release waits for those requests | Chosen. 3 s is about 30 commits, and leaves time for the 5 s lock timeout within the requester's 10 s. |

The first three were not built. A test, deleted with this mechanism in c394b2a ([routing.md](routing.md)),
reproduced the fault on virtual time: two
takeovers before the change, and one after it. It showed the same for two other requests, which are
now forwarded too: one that an entry node with an outdated placement sends just after the release, and
one that was waiting for an earlier owner when the placement node took over.

Seed 1 then passed with all its isolated faults and rolling restarts, and `--faults 10`: 168,574
commits, and a first write at most 5.07 s after an isolated kill or pause. One of three full runs
without the change passed too, so that run alone proves little.

On a placement node, writers that were queued before the release still run before it. Only later ones
wait. Otherwise two nodes that both consider themselves the placement node would save about one request
for each transfer.

A script that commits for more than 3 s after the release request still takes the database back, as
does a new transaction of a stream whose connection state binds it to the interim node. A forwarded
request also still depends on the interim node, which relays its reply.

Seed 1 then failed on 4fd6a8e for exactly that reason: a stream with stored SQL stayed on the interim
node, and took the database back. Such a stream is now detached from its connection at each request,
and runs as a new one. If it is forwarded, the body carries its texts. Refusing its write would be an
error without a fault, and a baton that holds the texts would grow to megabytes. A stream with
temporary objects or other settings still cannot move.

Another run took 6.09 s for the first write after a pause, against a target of 6 s. A request with only
a deferred `BEGIN` counted as a read, and so stayed on its entry node after the forwarding timeout. Two
such transactions then wrote, and competed with the interim node: ownership moved three more times. A
request that may leave a transaction open now goes to the interim node. Doing that for every pipeline
without `close` would expose plain reads to a second timeout.
