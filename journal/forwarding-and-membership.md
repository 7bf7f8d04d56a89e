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
