# A small clock error lets a time select a later commit (narrowed)

Found by a model that reviewed the manual's caveats.

**Symptom.** A command whose clock is 1 s behind deletes a row. `--at` a time just before that command lacks
the row.

**Cause.** `Date` has whole seconds, so a few replies do not contradict that clock, and the commit gets its
time.

**First attempt.** Every process polled until `Date` changed before its first write. One run each, on a loopback
store without delay:

| | Commands in sequence, each | Wrong selections, 800 ms behind | 80 ms behind |
|---|---|---|---|
| 68d8f78 | 40 ms | 2 of 6 | 6 of 6 |
| With polling | 1,000 ms | 0 of 6 | 6 of 6 |

That only narrows the error, to the tolerance of 0.1 s and a round trip, and also delays the first write of
every extension by up to a second. It was discarded at first, and is now the fix.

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

**Fix.** `StoreClock::NeedsCalibration` holds until a calibration, or until the bounds show that the local clock is at most
0.1 s behind. Two unit tests failed with only that change, so a node now calibrates at its start (failover on a new node took
5.4 s instead of under 4.5 s), and a reader of a time reads the manifest again after the wait (it wrote needless barriers).

**Regressions.** A model testing the fix found `first_writes_exceed_busy_timeout` and `first_write_fenced_by_node_read`. The
wait ran inside the commit, so new processes waited in turn under the machine's writer lock, and a node's read could replace
the commit's base. `CalibrateClock` now runs before any lock, and reads the manifest again (`test_calibration_precedes_locks`).

**Stale first write (narrowed).** A model testing that change found `first_write_stale_after_calibration`: a transaction that has selected its
version is stale if another process commits during the wait. `test_calibration_precedes_locks[committing_extension-deferred]` is an
expected failure. An attempt calibrated under the machine's lock if that was free. It moved the failures to the other process, and was not
kept. In one run of each build, 12 new processes wrote once beside one that wrote four times a second, all in the same way:

| Failed writes: of the new processes, of the running one | No wait (bb44531) | Wait before the lock | Wait under a free lock |
|---|---|---|---|
| A deferred transaction that has read | 0, 0 | 6, 0 | 0, 18 |
| One `INSERT` without a busy timeout | 0, 0 | 7, 0 | 1, 18 |
| One `INSERT` with a busy timeout | 0, 0 | 0, 0 | 0, 0 |

A wait before the first read would delay transactions that only read. So a machine's extension processes now share their
calibration in the object of the writer lock. One is adopted if it is at most 10 minutes old, and agrees with the process's own
replies and clocks. A statement that has not read, and has no busy timeout, restarts after the wait. In the first two
workloads above, 11 and 11 of 12 consecutive new processes failed before, and one in all after (one run each). Tests:
`test_first_write_uses_shared_calibration`, `test_calibration_is_not_shared_with_other_clock` and `test_calibration_needs_no_busy_timeout`.
The expected failure remains: a transaction that has read, without such a calibration. It must either wait, which makes it stale, or
hold the lock, or commit with an unchecked time. Its clock is 1.5 s behind, so it also fails with 68d8f78.

**Inherited error.** A model testing the extension found `slow_calibration_is_inherited`. With a clock 1.5 s behind, one process calibrated while requests
took 0.8 s. A later process adopted that estimate, so `--at` 0.3 s after its commit omitted the commit. A calibration is now adopted only if it confirms the local
clock (`test_wrong_clock_inherits_no_calibration`). On a machine with a wrong clock, each process therefore waits again. The lag that goes undetected still depends on the
round trips of the process that calibrated. A limit on the adopted width was not built, because load would then make first writes stale with a correct clock.

A model testing the extension then found `contradicted_adoption_calibrates_again`: wide bounds confirmed a clock that was 0.5 s behind, and once a later reply
contradicted it, the adopted width prevented a calibration. Such a reply now ends the adoption, at the cost of one calibration
(`StoreClockTest.ReplyThatContradictsLocalClockEndsAdoption`).

**Late takeover.** The model that fixed this saw `test_child_inherits_lease` fail. With `lease=on`, the takeover of an open waited
for the calibration. All calibrations end at the same change of `Date`, so it fenced another process's first commit in 7 of 64 runs
(68d8f78: 0). The extension now calibrates before it takes its lease, which delays that first open by up to a second. No run of
64 failed. Test: `test_calibration_delays_no_takeover_of_open`. A model testing the extension measured 5.1 s for that open, instead of 0.1 s, while the listing
failed. No fix was tried, and `test_failed_calibration_delays_open` is an expected failure.

**Cost.** A process's first write waits up to a second, and sends a listing for each round trip meanwhile. On a store without
delay, commands in sequence take a second each. Under the reference profile the probe hides most of it: of 20 commands beside
a writing node, the median took 0.77 to 0.78 s instead of 0.71 to 0.74 s, and the slowest 1.28 s instead of 0.92 s. None
failed. Those are two runs of each build, on a busy machine.

**Open.** An error below 0.1 s and two round trips remains. Only the second attempt's wait removes it, for the width of the
bounds in every commit. Amazon S3 does not document how it rounds `Date`, so there that width stays above a second, and
failover would exceed its promised times. That follows from the code; it was not run. Synchronize clocks, or select by version number.
A clock that is ahead by less than the width of the bounds is the same case: its commit gets a later time, so `--at` a time just after it omits it.
`Last-Modified` has whole seconds like `Date`, so it adds no evidence. Since the wait would remove the error, both directions stay a known issue.

**Tests.** `test_small_clock_error_includes_later_commit` and `StoreClockTest.OneReplyDoesNotExcludeALag`. The remainder is
the expected failure `test_clock_error_within_round_trip_includes_later_commit`. Three unit tests that required no request
before a first write now begin after the calibration, and `IdleDatabaseIsEvictedAndCostsNoRequests` counts over a whole
number of poll intervals, since its count depended on their phase.
`RewriteOfRestoredContentStartsItsOwnGracePeriod` now waits for its first process's background rewrite, which raced with the
second process's later commit.
