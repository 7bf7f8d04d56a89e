# The probe accepted a store that enforces conditions only without races

Found by a model that reviewed the manual's caveats.

**Symptom.** A gateway that checks `If-Match` or `If-None-Match` when a request arrives, and writes later,
passed the probe. Two writers can then both commit on one base.

**Cause.** The probe never sent two writes whose condition was true at the same time.

**Fix.** `ProbeRacingWrites` races three creations and then three replacements. Two successes refuse the
store, also as a backup's destination.

**Limit.** No finite probe proves atomicity. moto 5.1.22 gave no second success in 480 races of 3 or 8 writers
with bodies of 16 bytes to 1 MiB, so more or larger writes do not help, and it stays listed as unsafe and
undetected.

Reading the manifest back does not help either. In the schedule of the test below, one writer reads its commit back and acknowledges it before
the other's write applies, which then reads its own. Only a protocol that needs no conditional write would be safe, such as Disk Paxos with one key
for each writer. That takes two rounds of writes and reads for a takeover, a write and a read for each commit, and a listing for each cold query. It was not built.
Since it is possible, the case stays a known issue.

**Cost.** Six PUTs and a DELETE for each process that writes, concurrent with the existing probe. A backup
waits three more round trips.

**Test.** `test_store_ignores_condition_in_races`. `test_undetected_store_race_loses_commit` shows the limit, and is expected to fail.
