# HTTP threading

[Event loops](event-loops.md) have replaced the thread for each connection.

## Problem

A warm point query has about 60 µs for everything (15,000 a second per core), yet a cold query
blocks its thread for 100 to 300 ms, and a node holds thousands of idle connections from its peers.

## Options

| Option | System calls and switches for each request | Result |
|---|---|---|
| Asio event loop with a worker pool | 4 or more calls, two hand-offs | Not built. A hand-off costs 5 to 10 µs on a virtual machine, and Beast with Asio took 37 s to compile in an earlier experiment. |
| All threads wait in one epoll set | 4 calls, one switch | Not built. Two more calls than the next, for no gain. |
| One thread for each connection | 2 calls, one switch | 20,000 idle connections would be 20,000 threads. |
| The same, parked in epoll after 10 s, or at once above 512 threads | 2 calls, one switch | A client that sent a byte every 4 s kept its thread. |
| A state machine in epoll. After an authenticated request, the thread waits 100 ms for the next, below 512 threads | 2 calls, one switch | Chosen. See [node-limits.md](node-limits.md). |

Beast supplies only `basic_parser`, in one file. simdjson's On-Demand parser fills the request
directly. Its DOM parser was rejected: JavaScript prints 1e20 as 21 digits, which that parser refuses
as an integer overflow. Rows are appended as JSON text, with no document in between.

## Measurements

`SELECT * FROM contacts WHERE id = ?` on the 5 MB reference tenant, `wrk -t1`, the node pinned to one
CPU of a 32-CPU virtual machine with a load average near 30. Node CPU time for each request, in µs,
over three to four runs:

| Variant | 1 connection | 16 | 64 |
|---|---|---|---|
| As committed | 26 to 44 | 27 to 28 | 40 to 45 |
| Lend a granted CPU slot to an arrival until its owner wakes | 13 to 39 | 20 to 28 | 38 to 40 |
| No CPU queue at all (`--threads 100`, one run) | 25 | 27 | 41 |

75% of the time is in the kernel, and 53% in wake-ups and context switches. SQLite takes 2.3%.

With that client, removing the CPU queue changed nothing, so slot lending was dropped. That
conclusion did not hold for other clients.

## The convoy in the CPU scheduler

`coldpage-bench warm-reads HERD --node-cpus 2 --class point_id,point_email`, with 64 connections and 16
tenants, took 84 µs for each request. The roofline is one `recv`, one `send` and one context switch,
about 25 µs on this virtual machine, and 15 µs of user time. In the profile, `futex` was 28%: a slot
passes to a sleeping thread, every arrival meanwhile finds no slot, and so the queue never empties.

Reads a second for each core, in alternating runs of 2 s on a shared machine:

| Variant | Before | After |
|---|---|---|
| `--threads 100`, to confirm the cause | 14,300, 11,500 | 25,300, 18,700 |
| Arrivals bypass the queue while the mean CPU time is under 200 µs | 10,200, 11,400 | 20,600, 24,200 |
| **64 times the slots under the same condition** | | 19,300; 15,500 with 256 connections |

The bypass was dropped because queued requests could starve behind it. The mean is now of CPU time:
the time in a slot includes the wake-up, and so rises with the convoy.

On an idle machine, three alternating runs of 3 s each:

| Load generator and store | Before | After |
|---|---|---|
| On 8 CPUs with the node | 9,800, 11,300, 11,500 | 17,500, 17,100, 14,000 |
| On all 32 | 12,500, 13,000, 11,700 | 15,600, 14,800, 12,900 |

`futex` is now 1%. `send` is 29%, most of it the interrupt that wakes the client's idle virtual CPU,
`recv` 13%, and the two readings of the thread's CPU time 4%.
