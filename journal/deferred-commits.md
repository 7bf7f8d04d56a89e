# Shared manifest writes within one request

## Problem

Each autocommit statement waited for its own manifest write. `Server-Timing` showed 200 rounds and 98 ms
of CPU for 200 inserts.

## Options

| Option | Result |
|---|---|
| One transaction, with a savepoint for each statement | Not built. It has to imitate autocommit for deferred keys, `OR ROLLBACK`, `VACUUM` and pragmas, holds the writer lock throughout, and loses each commit's version. |
| Queue every commit, and wait when the request ends | Chosen for `coldpage sql`. On a node it would turn the failure of a single commit from a statement's error into an HTTP error. |
| Queue a commit only if another write follows in the request | Chosen for nodes. A request with one transaction and no later pragma runs as before. |

A request could already read another client's queued commit, and replaced its results if that was
refused. Its own deferred commits use the same rule. One queue publishes in order and closes at its
first failure, so the saved commits are a prefix, and a count of unsaved ones identifies it.

- The first commit starts its write at once, so a script takes two writes. Holding it back would save one,
  but a slow later statement would then delay it.
- A write on another queue, after a takeover, first waits for the deferred commits.
- The queue can refuse a commit without closing, because of a request record. That commit is never deferred.
- A statement can commit twice through nested statements. Only its first commit is deferred, which keeps
  the executor's count exact.
- The commit timeout starts when a commit is queued, and the first failure ends all later commits.
  Otherwise each could wait for 20 s.
- A version number is assigned by the write, so `coldpage_version()` waits for it.

## Measured without pacing

Seconds for single-row inserts into a small table, on the `reference` profile and a shared 32-core machine
with a load average of 35. Median and range of 7 runs, and of 3 for `a23bdae`, which ran at the same time.

| Form | `a23bdae` | Deferred | 10,000 inserts, one run |
|---|---|---|---|
| `sequence` of 200 | 18.9 (18.7 to 20.1) | 0.19 (0.13 to 0.29) | 1.04 |
| `batch` of 200 | | 0.19 (0.13 to 0.21) | |
| 200 `execute` requests | | 0.19 (0.14 to 0.27) | |
| Cursor of 200 | | 0.21 (0.19 to 0.25) | |
| `coldpage sql` with 200, whole process | 20.4 (20.1 to 20.6) | 1.69 (1.35 to 1.78) | 2.55 |
| `coldpage sql` with 1, whole process | | 0.85 (0.75 to 0.94) | |

A node takes two rounds and 9 to 11 ms of CPU. A command also runs any flush or compaction that its
commits made due before it exits.

## Commit times

The wrong guess was that a request's commits may share a millisecond, as concurrent ones do. A test then
selected the listed time of an `INSERT`, and got the `DELETE` that followed it in the script. Times are
stored in milliseconds, so a request now sleeps for 1 ms after each deferred commit, without the writer
lock, and a write keeps the times of commits of different ages apart.

That limits one request to 1,000 commits a second. With a load average of 70 to 90, a commit took 2 ms:

| Form | Seconds for 200, 7 runs | 10,000, one run |
|---|---|---|
| `sequence` | 0.51 (0.45 to 0.93) | 21.9 |
| `batch` | 0.56 (0.40 to 0.83) | |
| `execute` requests | 0.59 (0.45 to 0.67) | |
| Cursor | 0.49 (0.43 to 0.57) | |
| `coldpage sql`, whole process | 0.95 (0.86 to 1.68) | 20.3 |

Times in microseconds would remove the limit, but change the manifest and the archive. Not built.
