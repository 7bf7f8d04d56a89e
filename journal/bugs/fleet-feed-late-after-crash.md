# The fleet's feed was late after a large crash

Found by a model testing the limits: `limits/fleet_feed_late_after_crashes` and `limits/fleet_feed_starved_by_absent_names`.

**Symptom.** After the crash of six nodes with 54,000 open databases, an entry took 78 s. After queries of 54,000 absent names and a crash, it was missing after 132 s.

**Causes.**

- Each name was reported only with its barrier, in slices of 1.5 s inside readers' requests: about 1,000 names a second. One unresponsive prefix held a request for 30 s.
- A node opens a name before it knows that the manifest exists, and kept it open. Such names were polled every 20 s, in name order with those of real databases.
- Each slice stored its records one after another, one for each crashed node.

**Fix.** The recovery has [two stages](../../src/db/README.md#the-fleets-feed), each a background task. The reporting only reads, and the settlement has all barriers, polls
and slow prefixes. A report before the barrier was already allowed, and a name is still dropped only after its barrier, so the model is unchanged. The stage is in the
record's sequence, which collectors of 0.4.0 ignore: they run both at once. A node closes an absent name in its next record, and a reader with a full page does not collect.

| Single runs, with the `reference` profile and one reader on a busy machine | Before | After |
|---|---|---|
| 54,000 open databases | 78 s | 50 s, of which up to 40 s are the deadline |
| 54,000 absent names | Over 132 s, 151,244 GETs | 41 s, 453 GETs |

**Rejected by reasoning.** Opening a name only after its manifest was read adds a round to a write that wakes a database. An entry without a read has no version.
Without the claim, a reader behind a load balancer would start the whole recovery on another node with each request.

**Cost.** A second GET for each recovered name. A node stores one complete record in each second in which it has found a name absent. The first write after another
process has created a name that the node saw absent can wait for its record. The reporting reads about 5,000 names a second, so by extrapolation the 60 s hold up to 100,000.
The absent names of a crash's last second are still polled for 7 days. A collector of 0.4.0 keeps its rate.

**Tests.** In `fleet_feed_test.cc`: `NamesOfALostZoneAreReportedBeforeTheirBarriers`, `WriteBetweenTheReportAndTheBarrierIsReported`,
`UnresponsivePrefixOfARecoveredNameDelaysNoOtherEntry`, `PollsOfAbsentNamesDelayNoRecovery`, `LargeRecoveryRunsInOneProcessUntilItsClaimExpires` and `QueriedAbsentNamesAreClosedWithinASecond`.
Also `test_absent_names_need_no_feed_recovery`.

**A regression of the claim,** found by a model. A reader that lacked the claim got `has_more: false` without the overdue entries, 67 to 77 s after a crash. It now
waits for a second and gets `has_more: true` (`FleetFeedTest.LargeRecoveryRunsInOneProcessUntilItsClaimExpires`).

**Review of the changed tests,** by that model. The simulator's final check is as strict on omissions, but its last collection can start up to 5 s later than before; that is open.
`test_libsql_sync_ends_during_writes` has a longer limit, but 0.4.0 and a build without the forwarder still fail it.
