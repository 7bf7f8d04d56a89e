# A small clock error lets a time select a later commit (open)

Found by a model that reviewed the manual's caveats.

**Symptom.** A command whose clock is 1 s behind deletes a row. `--at` a time just before that command lacks
the row.

**Cause.** `Date` has whole seconds, so a few replies do not contradict that clock, and the commit gets its
time.

**Attempt.** Every process polled until `Date` changed before its first write. One run each, on a loopback
store without delay:

| | Commands in sequence, each | Wrong selections, 800 ms behind | 80 ms behind |
|---|---|---|---|
| 68d8f78 | 40 ms | 2 of 6 | 6 of 6 |
| With polling | 1,000 ms | 0 of 6 | 6 of 6 |

That only narrows the error, to the tolerance of 0.1 s and a round trip, and also delays the first write of
every extension by up to a second. It was not kept.

**Second attempt.** Commits were dated by the upper bound of the store's clock. The test passed in both variants. Six commands
each, with a correct clock:

| | Each command | A time just after the command lacks its commit |
|---|---|---|
| Unchanged | 60 to 230 ms | 0 of 6 |
| Upper bound | 60 to 80 ms | 6 of 6 |
| Upper bound, and no acknowledgement until `Date` has reached it | 1.0 to 1.7 s | 0 of 6 |

The first gives wrong answers with correct clocks. Storing both bounds and refusing the times between them would refuse those six,
and every time that `versions` prints. The second was correct in these runs, but slows every writing command by over a second.
Neither was kept.

**Workaround.** Synchronize clocks, or select by version number.

**Test.** `test_small_clock_error_includes_later_commit`, an expected failure.
