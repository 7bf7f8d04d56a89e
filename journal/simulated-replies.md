# Pipelines, sequences and forwarding in the simulator

## Decision

`coldpage-simulator --sql` runs the real `HranaEndpoint`, forwarder, peer transport, HTTP codec, query
runner, pipeline executor, VFS and SQLite on the simulator's fibers. It replaces `GetSystemRuntime`
and the socket calls at link time, so the product has no interface for it. A checker searches for an
execution of each stream that explains its replies, given the rows that the store saved.

## Problem

The simulator ended at `src/db`, and passed 2,000,000 schedules. Independent checks of `fd1fa6e` then
found four faults in the layers above: a read of a refused commit, an acknowledged sequence that lost
a write, a retryable code after a saved statement, and a forwarded write that ran twice.

## Design

A schedule has 2 to 4 nodes, one database, and 10 to 55 streams in bursts. The faults of the store,
clocks, threads and processes are those of [simulator.md](simulator.md). Each segment between two
nodes can also stall, be lost with all later ones, or reset its connection.

The one table only grows, and each write has its own token. Every saved state is therefore a prefix
of the final table, and a read of all tokens names the state that it saw. A retry has new tokens, so
a saved row also names its attempt.

Clients draw statements and transactions, and cut them at random points into `execute`, `batch` and
`sequence` entries and into HTTP requests, each for a random node. Keyed inserts fail or do nothing,
depending on what they read. Three kinds of write look like reads. One is `SELECT append_token(7)`, a
function that the simulator registers: a correct tokenizer recognizes the other two, and the VFS's
refusal would then never run.

| Check | What must hold |
|---|---|
| P1, single execution | Each manifest's rows extend those of its predecessor, and no token occurs twice. |
| Replies | Some execution gives these results, constraint errors and skipped steps, on states that were saved when the reply arrived. It saves exactly the stream's saved rows, each transaction directly after its snapshot. |
| P6 | Each snapshot of that execution has the rows that were acknowledged before its request. |
| Retry rule | A request with any retryable code commits nothing. |
| Partial save rule | `saved` names the last commit. No write is saved after `PARTIALLY_SAVED` or an implicit rollback. |
| Error codes, progress | Each code has a fault that explains it. Once faults stop, a write succeeds within 90 s. |

## Options

Only the chosen options were built.

| Question | Choice | Rejected |
|---|---|---|
| Peer network | Replace `socket`, `send`, `recv` and five more calls. | A virtual `PeerTransport` would leave out `100 Continue`, heartbeats and the resend on a pooled connection, which decide whether a write can run twice. |
| Top of the stack | `HranaEndpoint`, with the simulator's own accept loop. | `Node` has epoll, signal handlers, `/proc` and allocator settings, which belong to the whole process. |
| `thread_local` | Swap the executable's TLS segment at each fiber switch: 3% of the CPU time. | A list of the variables would be outdated by the next one that someone adds. |
| When to check | After the schedule, over all possible executions. | At the reply, a commit of unknown outcome is not decided, and nothing says whether an error ended the transaction. |

## The faults of `fd1fa6e`

The simulator of commit `09c8ab8` ran on `fd1fa6e` with one change: `HeartbeatSender` used a task of
the runtime instead of a thread. Seeds 1 to 2,000 each ran alone, and 967 failed. A schedule reports
one violation, so the counts are lower bounds.

| Fault | First seed | Schedules | Check |
|---|---|---|---|
| A result lists rows of a commit that was not saved | 34 | 37 | Replies |
| A sequence returns OK, and the row of its `INSERT OR IGNORE` is missing | 584 | 2 | Replies |
| A sequence saves a statement, and returns `FENCED` or `OVERLOADED` | 65 | 28 | Retry rule |
| A forwarded write with U+FEFF is saved twice | 85 | 41 | Single execution |

Most other failures were pipelines with a saved statement and a retryable code for another one.

At first, 15 of 4,000 schedules showed the first fault. A takeover needs a lease duration, so few
queued commits were refused. Now the store answers 15% of the requests with 403 in three schedules of
ten, and clients try another host after a refused connection.

## Faults found in the fixes

| Fault | Frequency | Result |
|---|---|---|
| An HTTP error had the undocumented code `BUSY`. | 5 of 1,500 schedules | It is `SQLITE_BUSY`. |
| A failed sequence said that the request was saved through one of its statements, and a later entry was saved too. | 19 of 1,500 | The message now speaks of the sequence. |
| A batch step was reported as skipped, and a commit of unknown outcome saved it. Its condition was evaluated again after an earlier result was discarded. | 5 of 25,000 | A step that ran gets `COMMIT_OUTCOME_UNKNOWN`. |
| Resets of peer connections alone quarantined a `SELECT`. | 2 of 25,000 schedules had the code | Fixed ([crash-containment.md](crash-containment.md)). `REQUEST_QUARANTINED` is now a violation. |

Four reports were errors of the simulator:

- A commit of unknown outcome can build on commits that are saved after its reply.
- With unbounded drift, a stream that moves to another node need not see its own commit.
- A later request can commit a transaction that began after an implicit rollback.
- An older process with the same node id replaced the host's listener, and left none when it ended.

## Long run

Commit `1c56647`, seeds 100,001 to 140,000: no violation, hash `cf0c9dcfeb69934e`. The clients sent
2,856,013 requests, and 935,386 rows were saved. 29,106 results were `PARTIALLY_SAVED`. Peer
connections had 133,137 stalls, 121,242 losses and 71,151 resets.

A schedule takes about 33 ms of CPU time on a shared 32-core machine, with a flat profile. CTest runs
200 of them.

## Mutants

At commit `03d6019`, all 74 mutants are detected. These 16 use `--sql`, and the first four restore the
faults of `fd1fa6e`.

| Mutant | First failing seed | Check |
|---|---|---|
| `COMMIT_AFTER_REFUSED_READ` | 648 | replies |
| `SEQUENCE_HIDES_LATER_READ` | 118 | replies |
| `RETRYABLE_AFTER_SAVE` | 1 | retry rule |
| `RESENT_READ_COMMITS` | 159 | single execution |
| `RETRYABLE_AFTER_UNKNOWN` | 35 | retry rule |
| `KEEP_UNPUBLISHED_RESULTS` | 118 | replies |
| `KEEP_UNPUBLISHED_CONDITIONS` | 592 | replies |
| `SKIP_STEP_OF_UNKNOWN_COMMIT` | 9,992 | replies |
| `UNCONFIRMED_OPEN_TRANSACTION` | 2 | replies |
| `WRITE_AFTER_FAILURE` | 2 | partial save rule |
| `WRITE_AFTER_IMPLICIT_ROLLBACK` | 1 | partial save rule |
| `RESTART_AFTER_SAVE` | 1 | replies |
| `SESSION_KEEPS_VERSION` | 1 | P6 |
| `RESEND_AFTER_LOST_REPLY` | 1 | replies |
| `RESEND_AFTER_CONNECTION_RESET` | 5 | single execution |
| `NO_RESEND_AS_WRITE` | 3 | error codes |

## Not covered

- `Node` and `HttpServer`: authentication, changes of the members, and draining. Release requests do
  not use HTTP.
- Cursors, stored SQL, savepoints, schema changes, updates and deletes of rows.
- Memory limits, CPU slots and `src/sqlite_guard`. Computation takes no virtual time.
- The CLI and the extension.
