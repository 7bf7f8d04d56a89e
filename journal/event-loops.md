# Event loops

## Problem

With [a thread for each busy connection](http-threading.md), a warm lookup paid a context switch, and a parked connection paid
three. A forwarded lookup cost twice as much again, and nearly all are forwarded in a fleet. SQLite's share was 5%. A handler cannot
simply run on an event loop, because SQLite blocks: for the store, for a lock, or inside one slow function.

## Options

| Option | Result |
|---|---|
| Handlers as fibers | Rejected. The stack guard needs the thread's own stack, thread-local state would move between threads, and the sanitizers do not follow the switches. |
| An epoll set for each core | Not built. Two busy connections can share a core while others are idle, and a slow handler delays its own set. |
| **Loops that share one epoll set. A handler that blocks keeps its thread, and hands off the loop** | Chosen. |
| Edge-triggered events, without an `epoll_ctl` for each request | Not built. That call is about 1%, and several states of a connection stop before the socket is empty. |

Explicit hand-offs are only an optimization. The guarantee is the watchdog, which needs no cooperation. It runs only while no other
loop waits for events, or a watch has a deadline, so an idle node has no further timer.

A loop serves in the order of arrival, which would defeat fair admission for requests of 1 ms. So a request hands off its loop before it
is admitted if it is a wake, if the mean cost is over 200 µs, or if more requests run than there are slots.

A forwarded request needs a wait without a thread, or the entry node gains nothing. Only the wait for the first copy's first reply is
suspended. The handler is then called again and takes the same path to the router, so timeouts, heartbeats and resends have one
implementation. A request that takes over 10 ms gets a heartbeat, and continues on a thread.

## Multiplexing

A channel is a `Socket`, so both sides run their HTTP code unchanged, and a close is the explicit cancellation. Pipelining on one
HTTP connection was rejected, because a wake would delay the reads behind it. Channels have no receive windows: a request has at most
8 KiB, and the entry node reads a reply at once or closes its channel.

Plain connections remain for three reasons. Release 0.3.0 needs them. Writes gain nothing beside a commit of 100 ms, and one reset
would make many outcomes unknown. Below a few hundred reads a second to one peer, each read has its own packet anyway.

## Measurements

All are from four cores of a 32-CPU virtual machine with a load average of 40 to 70, on which equal runs differ by up to a half. Compare only
within a row. The figures are µs of node CPU time for a lookup by rowid in 100,000 rows, with a database token, one core for each node and
16 connections. They are medians of three or five alternating runs, and forwarded ones count both nodes.

| Change | Case | Before | After |
|---|---|---|---|
| Loops, with one reading of the CPU clock in 100 µs, and no `getrandom` for a read | Owner | 51 | 34 |
| The same, with the suspended wait, which also saves two `setsockopt` | Forwarded | 104 | 75 |
| WebSockets on the loops, each with a strand | WebSocket; forwarded | 69; 137 | 46; 77 |
| A response waits for the loop's queued tasks, so its client wakes once for several | Owner, 16; 64 connections | 38; 40 | 34; 34 |
| | Forwarded, 16; 64 connections | 73; 82 | 71; 72 |
| Multiplexing | Forwarded; over a WebSocket | 72; 82 | 59; 66 |

The small costs were not measured separately. In the last series, a WebSocket lookup took 31 to 32 µs, and one over HTTP 30 to 37.

Against PostgreSQL 15 with `pgbench -S -M prepared`, in lookups for each CPU second:

| Build | Owner, 16 connections | 64 | Forwarded, 16 | 64 |
|---|---|---|---|---|
| 0.3.0, two series | 0.80, 0.88 | 0.94, 0.86 | 0.36, 0.39 | 0.40, 0.43 |
| 0.4.0 before the loops, two series | 0.83, 0.90 | 1.13, 0.73 | 0.48, 0.49 | 0.58, 0.43 |
| With all changes, one series | 1.37 | 1.51 | 0.58 | 0.86 |

The targets were 2 and 1, and are missed. Half of the owner's time is now in the kernel, mostly one `send` and the interrupt that wakes the
client. In the other half, the copy of a page that SQLite's cache lacks is the largest part, and no function has over 3%. Twice
PostgreSQL's rate would leave about a fifth of that half.

A lookup at a saturated owner took about 80,000 instructions outside the kernel, 55 allocations, 60 locks and 40 readings of a clock. Its system calls
are `recv`, `send`, `epoll_ctl` and a share of one `epoll_wait`. Skipping the quotation marks that start no baton key saves 3,200 instructions, and a cache of
statement fingerprints 3,900. That is too little to show in these rates. The largest parts that remain are SQLite with its page read (11,000), the
HTTP head (4,500), the JSON body (5,400), the response's body (2,700) and `Server-Timing` with the metrics (2,400).

## Slow requests of another tenant

A model that reviewed the loops found that work before admission still ran in the order of arrival. On one core, 30 clients of one tenant repeated a
request, and another tenant's warm lookups had these medians, in ms, in one run each:

| The repeated request | Threads | Loops | The watchdog starts the backlog | And a body over 32 KiB hands off |
|---|---|---|---|---|
| 1 MB of arguments | 13 | 195 | 48 | 16, 20 |
| 60 kB of SQL | 7 | 15 | 15 | 4, 4 |
| A function that takes 20 ms | 2 | 4 | 4 | 3, 4 |

One difference remains. If 40 requests with that function arrive at once on a node whose requests were all cheap, the lookup behind them waits for
27 to 91 ms, and waited for 8 to 11 ms with a thread for each connection. The watchdog takes up to 8 ms, and the threads then start one after another.

## Idle sessions

A session took 131 kB, mostly the 20 pages that SQLite allocates at once. It now allocates pages singly, and a full pool releases the pages of its
oldest sessions before it closes any. The newest quarter of the pool keeps them, or else a hot tenant would copy its pages for each request.
Zipf traffic over 2,000 tenants took 231 µs in one run before all of these changes, and 53 and 63 µs after them. The pool's own share was not measured.

## Tenant affinity

HAProxy cannot compute the rendezvous hash, and a hash of its own would not find the owner. Server names that encode node ids were
rejected as a convention that fails silently. So replies name both nodes by number, and HAProxy learns which server has each number. A
stick rule overrides a draining server's failed health check, which is why a database's entry lasts only 1 s.

## Cold wakes

Three alternating runs before and after, with TLS and tenants of up to 30 MB:

| Scenario | p99 before, ms | After | Node CPU for a wake before, ms | After |
|---|---|---|---|---|
| `herd`, 109 lookups | 242, 249, 273 | 244, 243, 243 | 9.2, 10.0, 9.2 | 9.2, 8.9, 11.6 |
| `replay --nodes 2`, 200 wakes | 173, 173, 171 | 171, 171, 183 | 18.9, 19.5, 15.9 | 19.2, 19.4, 24.9 |

Several other runs on the busy machine also gave the loops more CPU time, by up to 40%. In three runs of both builds at the same time,
which share the noise, a wake took 24.2, 21.1 and 19.3 ms before, and 24.0, 21.6 and 20.5 ms after. Their p99 was 307, 200 and 174 ms
before, and 331, 195 and 178 ms after.

Instruction counts show no cause for that. These are millions for 30 wakes on one node under Callgrind, in two runs of the commits before and after the loops:

| Part | Before | After |
|---|---|---|
| Threads, timers and the server's scheduling | 1.18, 1.18 | 1.25, 1.25 |
| The rest of Coldpage's code | 128.8, 130.4 | 127.9, 129.8 |
| SQLite | 31.3, 31.3 | 31.3, 31.3 |
| libcrypto | 100.8, 101.3 | 114.4, 107.3 |
| Total | 386.7, 389.4 | 404.8, 394.9 |

The larger totals are almost entirely in libcrypto, which hashes the background uploads: the second pair uploaded 100 and 107 kB for each wake. In four pairs of
simultaneous runs with `perf`, all samples divided by those in SQLite, zstd and libcrypto were 2.49 to 2.82 before, and 2.48 to 2.84 after.
