# Several processes on the extension

## Problem

Django under gunicorn with four workers failed 20 of 40 writes with "disk I/O error", and all 40 with
`--preload`. A connection stayed fenced after any other process had written, and a forked child could do nothing.

## Taking turns

| Option | Result |
|---|---|
| Only report a refused commit as busy | SQLite repeats a lock, but never a commit, so the application would still see errors. |
| A lock object in the store | Not built. By calculation it adds a round and two PUTs to every transaction, also of a single writer. A turn would take about 500 ms, and without a queue 5% of four workers' writes would exceed a timeout of 5 s. |
| A lock on the machine | Chosen. It costs no request, and a local file is shared by one machine too. |
| ... as a file in `TMPDIR`, or an abstract socket | Services often have private temporary directories. A socket has no queue, and any user can bind it. |
| ... as byte ranges of a shared memory object | Chosen. Waiters lock the byte of their arrival time, which gives FIFO order with no stored state. |

The lock alone leaves two races:

- SQLite reads its version before it asks for the writer lock, and another process can commit between the two. The
  shared object therefore holds commit times, and a writer reads the manifest again after a later one.
- The previous owner publishes a flush during the next turn. The commit is then repeated as a new takeover, which
  requires an equal `state_id`, so nothing is merged, and an equal epoch, so a replaced writer is still refused.

Sticky fencing was deleted. With it went the owner's shortcut of beginning a write without a manifest read, which
the extension had always undone before its first row.

## A busy code for a refused commit

An error from `COMMIT_PHASETWO` must be an I/O error ([vfs-commit-hook.md](vfs-commit-hook.md)). `SQLITE_BUSY_SNAPSHOT`
there would work without an open cursor, but it ends the transaction, and Python's `commit()` then succeeds without
doing anything: a retry loop would report a lost write as saved.

The extension now commits at `FCNTL_SYNC`. Its two known faults are handled from the header: a rollback has the base's
change counter, and the page count gives the size before SQLite truncates. A transaction with a second file, whose
phase one could still fail, commits in phase two as before.

## Fork

A child abandons the runtime, the engines and the files, and creates its own. Locks of other threads stay held
in the child, so `fork` waits for them. Measured with up to 3,840 forks just after a commit, over TLS:

| `fork` waits until no background thread is | Children that hung |
|---|---|
| Inside OpenSSL, the resolver or the log | 26. A compaction had held the mutex of SQLite's allocator. |
| Running: each is idle, or waits for a condition | 0 |

## Result

Forked workers insert 30 rows each, on a new connection for each row, with Python's timeout of 5 s. The store has the
reference delays and TLS. One run on a busy machine:

| Workers | Failed writes | Slowest write | Writes a second |
|---|---|---|---|
| 4 | 0 | 1.8 s | 4.2 |
| 8 | 0 | 3.3 s | 4.2 |
