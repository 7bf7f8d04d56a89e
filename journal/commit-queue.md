# Group commit and outcome resolution

## Problem

A conditional write takes 95 ms on average, and only one can be unresolved: the Spin model finds a
refused commit that later appears as soon as two overlap (`MUTATE_OVERLAPPING_WRITES`). One commit
for each write is 10.5 commits a second. One hot tenant needs 1,000.

## Options

| Option | Bound with 256 closed-loop clients | Result |
|---|---|---|
| One write for each commit | 10.5/s | Too slow. |
| Pipelined writes | | Impossible: a write needs the ETag of the one before it. |
| Writers build on the unpublished head, and one write carries the queue | 256 / (2 x 95 ms) = 1,347/s | Chosen. |
| The same, but each write waits for the clients of the previous one | 256 / (95 ms + 256 x CPU time) | Not built. It wins only below 0.37 ms of CPU a commit, and adds a timer to the path of every commit. |

Clients split into two alternating groups, since those that were just acknowledged miss the write
that starts at that moment. Each then waits for two writes, whatever the split.

## Measured

Single-row inserts through the VFS into the 30 MB CRM tenant, on `MemoryStore`, on a shared 32-core
machine with a load average of 40 to 100. Single runs.

| Clients | Store delay | Commits | Commits a second | PUTs a commit | Upload a commit |
|---|---|---|---|---|---|
| 1 | 2 ms | 3,000 | 303 | 1.07 | 35 kB |
| 256 | 95 ms | 8,000 | 572 | 0.031 | 7.9 kB |
| 256 | 95 ms | 16,000 | 675 | 0.028 | 8.1 kB |

On virtual time, where CPU is free, 2,560 commits of 256 clients take at most 24 manifest writes.
The real runs are bound by the CPU time under the writer lock, and miss 1,000 a second. The wrong
guess was that the log stays near its flush threshold of 32 KiB. A flush takes about 0.5 s, in which
hundreds of records arrive, and each commit copies the `Content` twice: copying and destroying it is
36% of all CPU time. [hot-tenant.md](hot-tenant.md) continues from here.

A lease read takes 160 to 310 ns.

## Smaller decisions

- **One queue for each epoch.** A refused write closes the queue, and everything that was built on
  it holds that queue: commits, a running compaction, upload sequences. Nothing needs a generation
  check.
- **A rebase takes the writer lock.** The alternative, rebasing each commit that began before the
  flush ended, has to chain several rewrites for a long transaction. With one lock, a flush could
  make the only connection of a process fail as busy, so the lock has two levels, and background
  work takes only the inner one.
- **A 403 is final only on a first attempt.** After an attempt without a reply, that attempt can
  still apply.
