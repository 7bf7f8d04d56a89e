# Followers that caught up from the archive waited for each other's memory

**Found by:** a model testing faults. It is a regression of [charging feeds for the archive](cold-feeds-wait-for-history-memory.md). Twenty followers read
500 commits of 20 kB on a node with 512 MiB. All stopped for 10 s at a time, and none finished in 60 s. Meanwhile 125 of 126 writes of 20 kB to their
database got `OVERLOADED`.

**Cause:** a reader's account grows with the log that it replays. One whose response had begun kept its memory while it waited for more. After a timeout,
a new reader took what was freed.

**Fix:** of the readers without a follower's turn, only the largest on the node waits (`MemoryBudget::TryWait`). Another that lacks memory loses its
connection at once, as in 0.4.0, and resumes from its last version. A new reader of the archive starts only if none of its database waits, and if a quarter
of the database's share stays free.

| Rejected, without a measurement | Why |
|---|---|
| Reserve the peak at admission | It is up to 44 MiB, so a small node would again start one feed at a time |
| Release the account before the wait | The memory stays in use, so nothing would limit the number of waiters |

Single runs on a loaded machine, beside a loop of writes of 20 kB:

| Memory limit, followers | All finished after | Writes refused |
|---|---|---|
| 512 MiB, 20, release 0.4.0 | 33 s | 0 of 55 |
| 512 MiB, 20 | 20 s | 0 of 32 |
| 2 GiB, 40 | 13 s | 0 of 20 |
| 256 MiB, 6 | 12 s | 0 of 19 |
| 256 MiB, one on each of 6 databases | 11 s | 2 of 17 |

**Cost:** a follower reconnected about once in these runs. Fewer archive readers of one database run at a time.

**Remaining:** growing readers can still fill the share for a moment, as the last row shows. Followers that hold a turn wait as before.

**Tests:** `test_archive_followers_do_not_deadlock` and `MemoryBudgetTest.OnlyLargestAccountWaits`.
