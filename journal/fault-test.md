# The black-box fault test

## Problem

The unit tests, the simulator and the models share the product's assumptions, and none of them runs
the server, SQLite and real sockets together under faults. This test was written from the documents.
Its author read the code only for its interfaces, and to diagnose failures.

## Design

- **A chain of tokens, not counters.** A counter cannot tell a lost commit plus a duplicated one from
  two good ones. With unique tokens, each reply names its state, and each write names its parent.
- **A search, not pairwise rules.** Restores and deletes make a state recur, and rules for pairs of
  operations then need special cases. One search for a serial order covers all tenants. Writes name
  their parents, so it branches only at restores, imports and deletes, and takes about 10 s.
- **Proxies only for the overlapping faults.** In run 1 the rolling restart went through them, and
  nodes suspected each other without a fault. The Python proxy could have been the cause.
- **A full disk is `RLIMIT_FSIZE`.** A small tmpfs needs privileges that CI may lack. Writes fail with
  `EFBIG` and not `ENOSPC`.

## Runs

All ran on a shared 32-core machine, with seed 1. Times are the worst of the isolated kills and
pauses. No run lost a commit or showed a stale or torn state.

| Run | Load average | Commits | Faults | Read s | Write s | Worst storage | Violations |
|---|---|---|---|---|---|---|---|
| Short | 18-33 | 1,200 | 28 | | | 1.11 | 3, all from a wrong check (a) |
| 1 | 35-56 | 115,519 | 212 | 0.37 | 6.25 | 2.21 | 382 failed requests, 11 recovery, 7 storage, 1 exit code (1, 2, 5-7, b-d) |
| 2 | 21-43 | 87,720 | 213 | 0.46 | 6.45 | 2.04 | 1 of P5 (4), 1 failed request and 2 recovery (3), 9 storage (5-7), too few commits |
| 3 | 54-70 | 88,594 | 196 | 0.39 | 5.17 | | 4 failed requests (8). The harness crashed in `select` before the audit. |
| 4 | 45-85 | 86,831 | 213 | 0.40 | 5.65 | 1.24 | 18 failed requests (9), too few commits |
| 5 | 58-93 | 103,511 | 269 | 0.53 | 5.81 | 1.21 | 16 failed requests (10) |
| 6 | 63-97 | 106,642 | 269 | 1.01 | 6.16 | 1.22 | 2 recovery, both of one kill (e). The other 11 took at most 0.57 s and 5.24 s. |
| 7 | 14-41 | 190,455 | 287 | 0.49 | 5.32 | 1.23 | 1 recovery in the overlapping phase (11, f) |
| 8 | 11-38 | 192,562 | 287 | 0.51 | 5.37 | 1.19 | None. It checked the new membership, and did not yet have fix 11. |
| 9 | 12-43 | 184,081 | 287 | 0.40 | 5.42 | 1.21 | 1 node exit, caused by the shell that started the run (g) |
| 10 | 6-51 | 192,127 | 287 | 0.45 | 6.15 | 1.23 | 1 recovery, of one kill (13). The other 11 took at most 5.45 s. The code was 995c723. |
| 11 | 3-19 | 200,416 | 287 | 0.45 | 5.25 | 1.24 | 1 failed request in the second rolling restart (14). The code was dcdc534, with fix 13. |
| 12 | 13-23 | 139,622 | 287 | 0.46 | 5.21 | 1.24 | None. The code was 1e5a3d0, with fix 14. The author of that fix ran the unchanged test, beside CI. |

## Faults in the product

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | After a pause, batons failed and ownership alternated for up to 6 s | The resumed node did not announce its new incarnation | It announces itself |
| 2 | Healthy nodes' tenants got `SQLITE_BUSY` | A transaction whose entry node had died kept the writer lock for 10 s, and writers waited 5 s | It is rolled back after 2 s if a writer waits, and writers wait 20 s |
| 3 | After a failover, a hot tenant saved 15 commits a second for 8 s | Each key depends on the previous commit, so each writer fetched its page under the lock | With 8 queued writers, a database of up to 64 MiB is fetched whole. Its first write took 3.8 s instead of 6.45 s. |
| 4 | A read of a past version reported a malformed database | The first guess was the read path. But the cache fault had damaged an upload under `--cache-dir`, and it was imported with status 200. Importing a file damaged in that way gives the same reply, 4 times out of 4. | The upload is verified before it is published |
| 5 | An idle tenant stored 2.0 times a fresh import | Its boot hint had learned a scan | Learned frames are limited by the database's size |
| 6 | 1.44 times | Cleanup left a due compaction to a writer that had ended, and wrote no new marker | It writes one |
| 7 | 1.31 times | Garbage was estimated from page counts, and the dead pages were blobs: 6% estimated, 17% real | Up to 4 MiB, dead pages count as incompressible. Fixes 5 to 7 were measured only together. |
| 8 | `FENCED` during a rolling restart | Two nodes prepared a takeover from one manifest | A contested takeover is published first, for one more round trip |
| 9 | Writes were still on the interim node 2.5 s after a hand-back, when it was killed | Its queued writers took the database back | They are restarted on the placement node |
| 10 | The same | Fix 3 ran once a minute, and the interim node had moved the pages | It runs after each contested takeover |
| 11 | A write probe had no success for 60 s, while other clients of its tenant committed | It made only 6 attempts, of up to 22 s each. Nodes that suspected the placement node chose different interim nodes, and each queued its writers while it competed for ownership with a live owner. | A node that is not the placement node in its own view forwards a new write. No gain is measurable: writes in the overlapping phase recovered in 7.0, 19.0 and 41.8 s (p50, p90, worst) in run 8, and in 7.5, 20.9 and 40.6 s in run 9. It was removed again. |
| 12 | One short run left a hot tenant at 4.06 times a fresh import | Probably a CLI compaction, whose cleanup marker was rounded up to 5 minutes. The store was not kept, and 24 further runs did not reproduce it. | A marker is rounded by at most the grace period. A failed run keeps its store. |
| 13 | A probe write took 6.15 s after a kill | The tenant committed again after 4.12 s. Its 42 waiting transactions then took 2 s, about 10 of them interactive, and ran out of arrival order: the probe was sent at 0.01 s and ended 38th, after writes sent at 2.4 s. Run 6 may have had the same cause. | One writer waits for the revocation, and the others queue behind it. In run 11 the worst write took 4.77 s after a kill and 5.25 s after a pause. Runs 7 to 9 met the target without the fix, so one run does not prove the gain. |
| 14 | In a rolling restart, `BEGIN IMMEDIATE; SELECT` returned `SQLITE_BUSY` after 11.2 s | It had waited 1 s for a busy tenant's writer lock when the owner got SIGTERM. Within 0.1 s of the signal, it and five similar requests started on their three entry nodes instead of the interim node. They competed with the interim node and then with the restarted owner, took 4.6 to 13.6 s, and this one reached the 10 s `takeover_timeout`. Probably `ForwardToPlacement` treated them as reads: it stops forwarding a request that cannot commit, although this one needs ownership. That was read from the logs and the source, and not reproduced. | A request that begins with a lock goes to the next placement node. Run 12 passed, but so did earlier runs without the fix, and it has no test of its own. |

## Faults in the test

- (a) The first checker demanded linearizability. P6 lets one node show a saved commit before another
  until it is acknowledged, and all three reports were that case. The search now omits only the order
  between two reads. A constructed history then showed that this accepted a commit that was visible
  and never saved, so the final audit is ordered as a write. Another bug had left the audited chain
  unchecked.
- (b) The SIGTERM probes began after the process had exited, so they measured the drain. They now
  begin at the signal.
- (c) The placement of ten tenants was not recorded, so errors on their own failed node counted as
  errors of other nodes' tenants.
- (d) A SIGTERM during a store outage exits with the documented code 4. The test had guessed 1.
- (e) The probes of a kill began after the process was reaped, which took 0.87 s once. That explains
  the late read, which itself took 0.14 s. It may not explain the late write, because other clients
  had already started the revocation. The probes now begin at the signal.
- (f) During a partition, the proxy reads `/proc/net/tcp` for each new connection, which took 73 ms
  with 20,000 sockets and stalls every link. Run 7 had 306 timeouts between two healthy nodes in the
  116 s with a partition, and 17 in the 106 s without. It contributed to fault 11. It is unchanged,
  because a faster proxy would make the test easier.
- (g) Run 9 was a background job, and its shell exited while a node was paused. That node died of
  SIGHUP in the same second. A stopped `sleep` started in the same way also did, and a running one did
  not. The check is unchanged, and later runs were in the foreground.
- The run grew from 3 to 6 isolated rounds and from 200 to 250 overlapping faults, because a busy
  machine did not reach 100,000 commits. No limit, delay or seed changed.

## Independent review of the test changes

A model that wrote none of these changes read the source and the diffs, and ran nothing. No change
weakens a check below P1 to P6. The checker before (a) was never committed, so only its result was read.

| Change | Verdict | Limit |
|---|---|---|
| (a) | As strict as P6 | Weaker than linearizability: until a commit is acknowledged, reads may go back to its parent, also on one node. For an unknown outcome, that lasts until a later commit is acknowledged. |
| (b) | Weaker for latency, equal for errors | The draining owner can answer the probes, and none runs after its exit. So 1 s and 6 s no longer bound a stall later in the hand-over. It needs a second set of probes. |
| (c) | As strict | It exempts only tenants that are placed on the failed node. |
| (d) | As strict as before, but loose | Code 4 is accepted with a healthy store too, as 1 was. `test_failover.py` requires 0 there. |
| (e) | As strict | The time origin and the limits are unchanged. Run 6 still counts as failed, and its 6.16 s write is not explained. |
| Proxies | Weaker for the rolling restart | Its zero-error check no longer covers a changed advertised URL or the proxy's delay, and the proxy was not shown to be the cause. Isolated kills and pauses never used proxies. Killing all nodes is new coverage. |
| Longer run | Stricter for P1 to P6 and recovery | The workload changed after failures, and 100,000 commits are easier to reach. The target is a count, not a rate. |
| `ShutdownHandsOverAtOnce`, 4 to 5 delays | Weaker by one round trip, which is the cost of fix 8 | 500 ms still excludes a wait for the 3.5 s lease. |
| Rounds on a store with a delay | As strict | The round assertions are unchanged. The same commit makes the differential test keep its writer and skip the observer while the reference connection holds a lock. |
| Fetch reasons instead of rounds in the `explain` test | Weaker for rounds, stricter for misses | Serial prefetches or a wrong `round_count` would pass. `tests/prefetch` bounds rounds only in a replay. The store now has a delay, so the test's comment is stale and the round comparison should return. |

The four weaker or loose checks were restored before run 7:

- A second set of probes starts when a terminated node has exited, and it stays down until they
  succeed. In run 7 they took at most 0.21 s to read and 1.02 s to write.
- A second rolling restart moves each node behind a proxy, at a new URL. It failed no request.
- Exit code 4 is accepted only if a store rule applied to that node between the signal and the exit.
- The `explain` test compares rounds again, and keeps its assertions on fetch reasons.

Later changes, each reviewed by a model that did not write it:

| Change | Verdict | Limit |
|---|---|---|
| A write to a paused node must succeed exactly once; its unknown outcome moved to `test_write_that_a_paused_node_received_is_not_repeated` | Stricter | The new test must pause the owner within the 2 s for which an idle transaction keeps the lock. |
| `member_discovery_test.cc`, rewritten for the shared directory | As strict | Each old case has a successor. A listing costs one more request, and a member leaves after a lease duration instead of one unchanged listing. |
| `lease_test.cc` and `mutants.toml`, changed for fix 11 and reverted with it | Unchanged | Both files are identical to their earlier versions. |
| `run_mutants.py` uses a build without unity files; the backup test moved to `tests/extension` | As strict | The backup test no longer runs under the sanitizers. |
| New tests of isolation, exports, command contention, markers, start-up and a full log | Additions only | The contention test reaches the retry only if its query takes over 1.5 s. |

### Review of fix 13

A model that did not write it read dcdc534, and found no deadlock, no unbounded wait and no effect on
P1 to P6. Its test is an addition.

- `contender_lock_` is acquired only after the writer lock is released, and every return releases
  it. Background work never takes it. The wait for it ends at `takeover_timeout`.
- The conditions for a takeover in `PrepareQueue` are unchanged.
- The order is approximate. A queued writer releases its permit before it requests the writer lock,
  so adjacent threads can swap. A writer that arrives just after the revocation bypasses the queue,
  and one whose takeover is fenced enters it again at the end.
- A queued writer's timeout runs while another writer waits for the owner, so it can return `kBusy`
  without a release request of its own. In fault 14, two writers contended on one node, and the later
  one made the takeover attempts. The fix does not change forwarding, but the record cannot show
  whether the earlier writer would have succeeded without it.

## Scripts, retries and reads by time

The test passed on fd1fa6e, although that build misstates what a pipeline or sequence saved or read.
It sent one transaction in each request, never retried, and exempted what a failed writer had read.

- **Each transaction of a request is its own operation,** so the search for a serial order is
  unchanged. A retry sends the same tokens, and only its last attempt may save them.
- **Replies are also compared with the final chain.** The search stops at a tenant's first conflict,
  and cannot tell a duplicated write from a read of a commit that the node later executed again.
- **The exemption for failed writers is removed,** for the extension too.
- **`sql --all` has a store prefix of its own.** It visits every database, and its fault needs an
  outage of about 70 s, which would exceed the 60 s limit of the nodes' probes.
- **Three more kinds of fault** change the order that seed 1 gives. The default rose from 250 to 280
  faults, so that each of the 31 kinds occurs 9 times. No limit or delay changed.

Runs on fd1fa6e, with `--nodes 4 --clients 24 --tenants 8 --isolated-rounds 0 --min-commits 1`, at load
averages of 15 to 61:

| | Run A | Run B | Run C | Run D |
|---|---|---|---|---|
| `--script-clients`; `--faults` | 48; 90 | 96; 217 | 96; 217 | 96; 217 |
| Commits | 5,646 | 15,297 | 14,776 | 14,915 |
| A committed read of a refused commit (`unsaved_read`) | 0 | 11 | 2 | 5 |
| The same in a transaction that then failed | 0 | 1 | 1 | 1 |
| An acknowledged `INSERT OR IGNORE` with no row (`lost_conditional_write`) | 0 | 0 | 1 | 0 |
| A retryable code beside an acknowledged commit | 20 | 106 | 73 | 91 |
| A write that the retry saved twice | 28 | 125 | 93, of which 22 in a `sequence` | 111, of which 1 by the CLI |
| A write that one request saved twice | 6 | 3 | 12, all with `WITH`, U+FEFF and `UPDATE` | 2 |
| A failed write that was saved | 4 | 5 | 13, of which 12 by `sql --all` with exit code 4 | 14 |
| A time that selected a wrong version | 14 | 32 | 24 | 29 |

Run A found no unsaved read. Run B added a fault that refuses only one node's writes, so that the node
still answers, and made a quarter of the scripts a locked read and two commits. For run C, each worker
got one tenant, on the guess that workers which chose at random were mostly blocked on unavailable
tenants. The lost conditional write is still rare: the fault must start between two manifest writes
of one sequence. CLI scripts and the retry after `PARTIALLY_SAVED` were added for run D.

Three reduced runs on the fixed statement outcomes, with 94, 81 and 63 faults and 39,794 commits in
all, had none of the first seven violations. The first two still had thinned history, and selected a
wrong version 11 times each. The third kept every commit, and had no violation in 78 reads by time.
One short run reported duplicated CLI writes, because the test did not parse the commit count in the
message of exit code 6. The constructed history of two commits on one version now reports P1 beside
P3, since one acknowledged commit is lost.

## Independent runs with scripts

Models that wrote none of the product ran the unchanged test.

| Code | Run | Result |
|---|---|---|
| 03d6019 | Seed 1 | Failed with 5 availability violations, and none of P1 to P6. During a hand-back, ownership alternated between two nodes. Fixed as of 19fee2a. |
| 03d6019 | Seed 2 | Passed. But the two runs had 623 and 81 false `REQUEST_QUARANTINED` replies, which were not yet a violation. Fixed in 38af3e2. |
| 03d6019 | Separate machines | No violation in 122,102 commits |
| 03d6019 | Both upgrade procedures from fd1fa6e | No violation |
| 37bb030 | | Failed: a first write after a failure took 6.09 s, because a deferred `BEGIN` stayed on its entry node. Fixed as of 4e560ec. |
| 95cb888 | Seed 1 | Passed, with no quarantine |
| 63530b3, 4e560ec | | Interrupted. The results are unknown. |
| 4fd6a8e | Seed 1 | Failed with 3 availability violations, all of one request (fault 15), and none of P1 to P6 |
| 4fd6a8e | Seed 2 | Passed |
| 4934131 | Seed 1 | Passed |
| 4934131 | Seed 2 | Failed with 43 false `REQUEST_QUARANTINED` replies (fault 16) and one recovery of 65.5 s (fault 17), and no violation of P1 to P6 |
| 1af504f | Seed 1 | Failed with 44 availability violations, all at one kill (fault 18), and none of P1 to P6 |
| 1af504f | Seed 2 | Passed |
| 574f922 | Seeds 1, 2 and 3 | Passed |
| 5e73674 | Seed 1 | Failed with one `missing_version` (fault 19), and no violation of P1 to P6 |
| 5e73674 | Seed 2 | Failed with 3 availability violations, all at one kill (fault 20), and none of P1 to P6 |
| 5e73674 | Seed 3 | Passed |

Each seed ran once on each commit, with default settings, on its own virtual machine with 8 cores.

| Code | Seed | Operations | Commits | Faults | Read s | Write s | Worst overlapping write s | Worst storage |
|---|---|---|---|---|---|---|---|---|
| 4fd6a8e | 1 | 348,170 | 183,993 | 317 | 0.55 | 4.78 | 38.6 | 1.12 |
| 4fd6a8e | 2 | 460,301 | 238,330 | 317 | 0.48 | 4.64 | 48.7 | 1.19 |
| 4934131 | 1 | 449,692 | 237,455 | 317 | 0.48 | 4.69 | 34.2 | 1.24 |
| 4934131 | 2 | 460,063 | 244,237 | 317 | 0.50 | 4.65 | 65.5 | 1.20 |
| 1af504f | 1 | 477,396 | 252,480 | 317 | 0.53 | 4.97 | 42.7 | 1.23 |
| 1af504f | 2 | 476,872 | 250,367 | 317 | 0.48 | 4.64 | 45.2 | 1.21 |
| 574f922 | 1 | 460,579 | 246,204 | 317 | 0.58 | 4.69 | 35.3 | 1.23 |
| 574f922 | 2 | 474,498 | 251,079 | 317 | 0.57 | 4.68 | 39.6 | 1.20 |
| 574f922 | 3 | 386,265 | 203,743 | 317 | 0.63 | 4.99 | 50.2 | 1.24 |
| 5e73674 | 1 | 430,509 | 226,451 | 317 | 0.51 | 4.59 | 38.4 | 1.21 |
| 5e73674 | 2 | 363,665 | 190,435 | 317 | 0.62 | 4.76 | 45.1 | 1.22 |
| 5e73674 | 3 | 394,481 | 208,639 | 317 | 0.51 | 4.84 | 32.8 | 1.18 |

| Other figures of 574f922 | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Wrong versions in reads by time | 0 of 261 | 0 of 256 | 0 of 242 |
| Worst first read; write after SIGTERM or the exit | 0.28 s; 1.60 s | 0.25 s; 2.25 s | 0.24 s; 1.73 s |
| Worst first read during overlapping faults | 10.2 s | 9.8 s | 11.1 s |
| Mean storage | 1.05 | 1.04 | 1.05 |

### Fault 15: a held stream takes a database back to the interim node

`tenant-plain-3` is placed on node 2, and node 3 was its interim owner. Times are seconds after the
kill of node 2, from the record and the slow-query logs.

| Time | Event |
|---|---|
| 6.48 | Node 0 already forwards new streams to the restarted node 2. |
| 6.76 | A script ends on node 3. A cursor with three transactions starts 0.5 ms later, and node 0 forwards it to node 3. |
| 7.06 | Node 2 has taken the database over. |
| 7.36 | New writes on node 2 start to wait, as they do during a release. Earlier ones finish by 8.62. |
| 9.27 | Node 3 starts a manifest write for the cursor. |
| 9.33 | Node 3 is paused. |
| 11.27 | The cursor returns `COMMIT_OUTCOME_UNKNOWN`. Neither of its writes is in the final chain. |
| 13.38 | Node 2 commits again, after node 3's lease is revoked. Its waiting writes take up to 6.7 s. |

`pipeline_executor.cc` sets `is_restartable` only for a request without the baton of a held stream,
and `DatabaseHandle::CheckHandBack` lets every other request take ownership. The record has no batons,
so the held stream is inferred from the route and the timing. Its state was probably stored SQL. The
[design of the hand-back](forwarding-and-membership.md#returning-a-database-to-its-placement-node)
names this limit.

4934131 fixes it for a stream whose only state is stored SQL. Each request detaches such a stream from
its connection and runs as a new one, and a forwarded body carries the texts in `moved_stream`.
`test_stream_with_stored_sql_follows_its_database` is the regression test. Neither run on 4934131 has
a violation during the isolated faults.

### Fault 16: one kill and lost peer replies quarantine a request

All 43 refusals are of `BEGIN IMMEDIATE` and `read_head` on `tenant-plain-1`. That request has no
arguments, so every client's copy has the same fingerprint. Times are seconds after the kill of node 1.

| Time | Event |
|---|---|
| -1.74 | A first copy enters node 3. The placement node, node 4, is already dead. |
| 0.00 | Node 3 logs that node 1 closed its connection. |
| 0.13 to 4.94 | The store has an outage, so no copy completes and clears the first death. |
| 0.98 to 6.72 | The proxy drops 30% of node 0's successful replies to peers, and closes those connections. |
| 5.21 | A second copy enters node 0. |
| 6.07 | Node 3 logs the quarantine. No node has died since node 1. |
| 6.14 | The first copy succeeds on node 3, with 3 ms of CPU time. |
| 6.20 | The second copy is refused. The last refusal is at 169.66, near the end of the load. |

The logs do not name the source of a counted death, so the cause is inferred from the code, and was
not reproduced. Node 0 ran the second copy for its own client and announced it as an active suspect.
When the request then reached node 3, `RequestQuarantine::CheckAnnouncingPeer` probed node 0. It
counts any `kIoError` as a death, and a lost reply gives that code, as a refused connection does.
`Forwarder::Send` also counts deaths, but node 3 logged no new suspicion after 3.55. The request has no
stored SQL, and 4934131 does not change the quarantine. It was reproduced and fixed later: see
[crash-containment.md](crash-containment.md#verifying-a-death).

### Fault 17: a probe write takes 65.5 s

The probe wrote to `tenant-plain-0`, which is placed on node 4. 79 faults overlapped it, and the tenant
had 119 other commits. Times are seconds after the probe's fault.

| Attempt | Entry node | Result | Faults of the nodes involved |
|---|---|---|---|
| 0.0 to 25.4 | 4 | `COMMIT_OUTCOME_UNKNOWN` from a timeout of node 1 | Node 4: store writes refused twice, a pause, a full partition |
| 25.5 to 26.1 | 3 | `OVERLOADED` | Node 3 shuts down. |
| 26.1 to 37.3 | 0 | `COMMIT_OUTCOME_UNKNOWN` | Node 1 is killed. |
| 37.3 to 47.8 | 3 | `COMMIT_OUTCOME_UNKNOWN` | Node 1 is partitioned. |
| 47.8 to 48.3 | 3 | No reply | Node 3 is killed. |
| 48.4 to 65.5 | 4 | Saved | Node 4 has three partitions. |

The last attempt started within 60 s, so the check before 4934131 would have accepted it. Run 7 had a
write of over 60 s too.

The logs show two causes. Writes that had not started stayed queued on a node that had lost its lease,
or on an interim node, while another node committed: the first attempt missed two periods with 20 and 11
commits. Such a write now moves to the placement node after waiting for 1 s
(`hand_back_test.cc`, removed in c394b2a). Unlike fix 11, the rule applies during the wait. The larger cause
remains: each fault of an owner costs a lease duration, and about five faults overlap.

| `--isolated-rounds 0`, first write after a fault, s | p50 | p90 | p99 | Worst |
|---|---|---|---|---|
| Before, seed 3 | 6.8 | 16.3 | 29.6 | 55.3 |
| After, seed 3 | 6.1 | 15.7 | 25.9 | 45.4 |
| After, seed 4 | 5.7 | 16.4 | 31.8 | 40.0 |

These single runs do not separate the gain from noise, and the 60 s limit can still be missed.

### Fault 18: the interim node is killed while it relays queued writes

`tenant-hot-1` is placed on node 3, which was paused, and node 4 was its interim owner. Times are seconds
after the kill of node 4, from the record and the slow-query logs.

| Time | Event |
|---|---|
| -3.00 | Node 3 resumes. Its lease is valid again at -2.40. |
| -2.77 to -2.06 | The 44 operations start. Their entry nodes still forward them to node 4, where they wait. |
| -2.11 | A request from before the pause takes the database over on node 3. |
| -1.9 to -1.8 | About 60 writes reach node 3 at once. Those from -1.86 on wait, as they do during a release. |
| -1.17 | The last earlier request finishes on node 3, at chain position 5,926. |
| -1.05 | Node 3 reads the manifest for requests, so it no longer owns the database. |
| -0.25 | Node 3 takes the database over again. The chain is still at position 5,926. |
| 0.04 to 0.17 | Node 3 finishes 93 waiting requests, but node 4 can no longer relay replies. The 44 operations get `COMMIT_OUTCOME_UNKNOWN`. Other replies show that at least 19 were saved. |

The logs do not name the sender of a release request, so the cause is inferred, and was not reproduced.
A write on node 4 probably passed `CheckHandBack` while node 4 still suspected node 3, and then asked
node 3 to release the database. `Ownership::WaitForOwner` does not check placement again between
`WatchOwner` and `RequestRelease`. Node 3 then waited for the requester (`kWriteYieldDuration`), although
no other node extended the chain. The writes that reached node 3 just before that release finished by
-1.17. The record does not show whether c548145 makes this more likely.

`hand_back_test.cc` then reproduced it. A returning node announced itself up to 1 s after it
began to serve, so its release request could arrive first. It now does so within 0.2 s, and for 1.5 s
after a release, a write that can be forwarded does not request the database back.

One of three runs with `--faults 0` (seeds 5 to 7) still lost two relayed replies. A deferred `BEGIN` had
run on the interim node, and its `INSERT` took the database back. Two more changes followed. Such a
transaction now moves like stored SQL. And the interim node returns a request to its entry node instead
of relaying it, so its failure affects only the requests that run on it.

### Fault 19: a version expires as soon as a delayed commit replaces it

A `sql --at` on `tenant-plain-6` got `NOT_FOUND` for a time 1.8 s in the past, with a retention of 5 s.
Times are seconds after the start of a store outage.

| Time | Event |
|---|---|
| -0.01 | The commit time of version 5277, from the error message |
| 3.45 | The selected time. No write is acknowledged between 0.03 and 4.93. |
| 4.00 | The command starts. |
| 4.73 | The outage ends. |
| 4.93, 5.12 | Writes from before the outage are acknowledged. |
| 5.25 | The command fails: `retains no version for "5271"; nearest: version 5277`. |

The cause is inferred from the record and the code, and was not reproduced. The command resolves the
time to a version number (`src/db/lifecycle/history.cc`), and looks that number up again for its transaction. It
first read a manifest in which 5271 was still current. The delayed commits were then saved with their
times from before the outage. Expiry counts from those times, so 5271 expired at about 5.0, well under
a second after it was replaced in the store. Without the expiry, the same time would have selected
different versions before and after the delayed write. Both are fixed: see
[retention.md](retention.md#settled-times-and-delayed-writes).

### Fault 20: an entry node suspects the placement node, and the next node is killed

`tenant-hot-1` is placed on node 3, which had been paused. Times are seconds after the kill of node 4.

| Time | Event |
|---|---|
| -2.99 | Node 3 has resumed. Its lease is valid again at -2.18. |
| -1.00, -0.93 | Nodes 0 and 5 log `suspecting node node-3: receive: timeout`. Node 3 has no fault. |
| -0.74 to -0.14 | Node 3 logs a burst of slow queries. |
| -0.50 to -0.26 | The three writes enter node 0, which forwards them to node 4. |
| 0.53 to 0.57 | They get `COMMIT_OUTCOME_UNKNOWN`. |

This is the kill of fault 18, but these writes started after a new, false suspicion of the placement
node. The logs do not show why node 3 missed the timeout, or whether the changes since 574f922 make that
more likely.

### Simulator runs of 90e6730

200,000 engine schedules and 20,000 SQL schedules from seed 1 passed, and all 74 mutants were detected.

### Check of 5e73674

`tools/fault_test`, `tests/simulator`, `tests/faults` and `tests/support` are identical to 574f922.
10,000 engine schedules and 10,000 SQL schedules pass. The mutants' edits still apply, but the mutants
were not run. The three runs have 11% fewer commits than those of 574f922. They were not alternated on
the same machines, so this does not establish a regression. The test's schema has no virtual tables or
foreign keys, and the runs precede affdd5d, which fixes a use-after-free in `WriteSectionBundle`.

### Review of 574f922

A model that wrote none of it read the diff from 1af504f. It found no wrong answer, broken transaction
or repeated write, and no path that returns status 307 to a client that sends no peer fields.
`tools/fault_test` is unchanged. 10,000 engine schedules and 10,000 SQL schedules of the simulator pass.

| Temporary test | Result |
|---|---|
| 30 clients run deferred transactions of two inserts, each request through a random node, during 8 pauses of the placement node | Of 1,013 transactions, 141 moved. All 516 commits were saved once, with adjacent rows. The 349 rollbacks and 148 expired streams saved nothing. |
| 11 combinations of `BEGIN`, savepoints and pragmas, followed by writes in the same request or in the next | The results are equal. |
| A read raises SIGKILL among 6 nodes. Connections to the other nodes are reset until the observer logs the hold. 0.7 s after that, each of them gets a retry. | The request kills 2, 3 and 3 nodes in three runs, and 2, 2 and 2 on 1af504f. |

The last is a regression of bbdd853: `ReportSecondDeath` sends the hold once, where it used to repeat it
every 200 ms. A pause or kill of the observer no longer costs a third node.

One check is weaker. The case "resets and pause" of `test_node_that_did_not_crash_is_no_second_death`
required the request and its retries to succeed while the accused node stayed paused. It now expects
`UNAVAILABLE`, and success only after that node resumes. It still rejects a false quarantine. This follows
a [deliberate change](crash-containment.md) of the product.

### Review of 1af504f

A model that wrote none of it read the diff from 4934131, and found no wrong answer, repeated write or
deadlock. `tools/fault_test` is unchanged, and no check is weaker. 2,000 engine schedules and 2,000 SQL
schedules of the simulator pass.

fc966fd weakens crash containment. Only the observer of a second death repeats the hold, which expires
after 1 s. If the observer stops during the verification, the other nodes run their waiting copies with
a count of one death. A temporary test started 8 nodes, and sent a read that raises SIGKILL through one
of them. When that node logged the hold or the quarantine, the test applied a fault to it, and sent
one concurrent retry through each other live node.

| Nodes that the request kills | 4934131, 2 runs | 1af504f, 4 runs |
|---|---|---|
| The observer has no fault | 2, 2 | 2, 2, 2, 2 |
| The observer is paused for 2 s | 2, 2 | 7, 7, 7, 6 |
| The observer is killed | 2, 2 | 3, 4, 4, 4 |

### Review of 4934131

A model that wrote none of it read the diff, and found no wrong answer, repeated write or lost text.
In a temporary test, 195 streams moved during random `store_sql`, `close_sql`, `execute` and cursor
requests. All 2,098 rows matched a model, and each replaced baton was refused. 2,000 engine schedules
and 200 SQL schedules of the simulator pass.

| Subject | Finding |
|---|---|
| A client sends `moved_stream` itself | Nodes accept it. The token, the sandbox and the size limits still apply, but `ParseMovedStream` omits the check for a NUL byte. `execute` then runs the text before that byte: `DELETE FROM items\0 WHERE id = 5` deleted row 1. A `sequence` loops in `SqlSession::ExecuteNext` until `--query-timeout`: 3.8 s of CPU time in 4 s. During 64 such requests, another tenant's query took 9 ms. |
| A detached stream is admitted as a new one | It can get `OVERLOADED` where a held stream could not. Like every HTTP error, that closes the stream. |
| The simulator reads every listed version in 20% of its history checks | Stricter than 4fd6a8e. The list still comes from the product. |
| A recovery after more than 60 s is a violation | Stricter |

The checker has a check for each of P1 to P6, and each violation that `docs/guarantees.md` names.

### Review of the test changes from fd1fa6e to 4fd6a8e

A model that wrote none of them read the diff. The black-box test has no weaker check or limit. On
4fd6a8e, 2,000 schedules of each simulator workload pass, and all 74 mutants are detected.

| Change | Verdict | Limit |
|---|---|---|
| 280 faults instead of 250, and script clients | Stricter | Script commits count toward the 100,000. |
| Two commits on one version report P1 beside P3 | Stricter | |
| What a failed writer read must be saved | Stricter | |
| `REQUEST_QUARANTINED` is a violation, in both tests | Stricter | |
| Clock steps of -60 s and 192 h replace 48 h; the final step moves the store's clock too | As strict | |
| Changed edits of existing mutants, among them `LOCAL_CLOCK` | As strict | |
| A manifest advances the version by its commit count, and archives count as references | As strict | |
| The simulator's final check reads about 8 listed versions in every schedule, instead of every retained version in 20% | Weaker for one schedule | 16% of databases list more than 8, and none more than 40, so each version is still read with a probability of at least 20%. The list now comes from the product. A temporary copy that reads every listed and retained version passed 10,000 schedules. |
| `HasAcknowledgedWriteAfter` ignores rows that are saved after the reply (03d6019) | Weaker than its first version; fd1fa6e had no such check | A write that succeeds after a failure is not reported if a later request commits it. A temporary copy with the first version passed 20,000 schedules. |
| The tolerance of a commit's time grows with the schedule's duration, instead of the commit's (48ca648) | Weaker than its first version for a drifting clock; fd1fa6e had no such check | Its base of 2.2 s is above the 0.12 s and 1.1 s of [protocol.md](../docs/internals/protocol.md#clocks). |

## Keys, idle tenants and overload

The record covered none of these new promises. Each check was written from the documents.

| Promise | Document | Check |
|---|---|---|
| At most one request with a key commits, and repetitions get the documented replies | http-api.md | `keyed_workload.py`, `key_checks.py` |
| A stale, damaged or missing preload file or hydration copy costs only rounds | preload.md, hydration.md | `idle_phase.py` |
| A delete removes the copy, the preload files and the cached bytes | The same | `idle_phase.py` |
| Overload causes refusals, but no wrong answer | guarantees.md | `overload.py` |
| Keys survive a restore or a deletion, last 24 hours, and cover several commits | http-api.md | None |
| Writes resume after about 1 s on idle nodes | failures.md | Only the limit of 6 s under load |
| Upgrade, rollback and finalization lose nothing | upgrades.md | `--previous-build-directory`, in the last run below |

The new clients use their own tenants, and the new phases follow the old ones. A memory limit of 128 MiB
for the burst failed, since a node requires 256 MiB. Two short runs then passed on f85fe80.

Each full run used a virtual machine with 8 cores. Times are the worst of the isolated kills and pauses.

| Code | Seed | Test | Commits | Read s | Write s | Worst storage | Violations |
|---|---|---|---|---|---|---|---|
| c19bf21 | 1 | Without the new checks | 278,888 | 0.41 | 2.09 | 1.06 | 2 failed requests in the second rolling restart (21, 22) |
| 3c8e0aa | 2 | With them | 258,502 | 0.36 | 1.93 | 1.05 | 20 failed operations, of which the 10 printed ones are in the second rolling restart (23) |
| 35d9dae | 1 | The same, [run by the author of that fix](request-ids.md) | 260,393 | | 1.63 | | None |
| 855795e | 1 | The same | 280,872 | 0.36 | 1.59 | 1.03 | None |
| 855795e | 2 | The same | 287,987 | 0.34 | 3.16 | 1.04 | None |
| 855795e | 3 | The same | 267,411 | 0.35 | 2.11 | 1.05 | 1 failed read transaction of another node's tenant, after a kill (24) |
| a99c0a7 | 1 | The same | 279,233 | 0.44 | 2.25 | 1.04 | None |
| a99c0a7 | 2 | The same | 209,161 | 0.50 | 2.36 | 1.05 | None |
| a99c0a7 | 3 | The same | 242,517 | 0.50 | 2.26 | 1.05 | None |
| a99c0a7 | 4 | Upgrade from a23bdae, which runs the isolated faults. 200 overlapping faults instead of 280, to end within 15 minutes. | 300,736 | 0.48 | 4.85 | 1.08 | 1 failed write in the second rolling restart, before the upgrade (25) |

No run violated P1 to P6, and no seed was repeated on one commit. A model that wrote neither the product
nor the test started the runs of a99c0a7. On that commit, 2,000 engine and 2,000 SQL schedules pass too.

The first two runs precede 35d9dae. They took 634 and 738 s, of which the check
took 78 and 76 s, so disabling garbage collection gained nothing measurable. The second counted 185 unknown
outcomes that a key resolved, 15 preloaded wakes (4 stale), 95 reads of hydration copies, 35 MB of hydration
and 8,207 refusals. A killed or paused node had 20 to 43 of the 113 tenants, where placement gives about 19.

### Fault 23: a restarted node revokes three healthy nodes

While requests through the proxies timed out, node-3 logged three of its five peers as unreachable, also
for other members, within 90 ms. All three lost their leases, and running requests got `PARTIALLY_SAVED`.
failures.md promises the slower rule when over a quarter of the members are suspected. The proxies share a
Python process with the probes and the reads of the owners, which can add to their delays.

| Attempt | Result |
|---|---|
| Ignore a failure report that is later than 225 ms (855795e) | A wrong guess: the timeout of a report was already 240 ms. a9ba0b0 removed it. |
| A restarted node's cleanup took busy databases, since it checked the owner only of those that it had opened. It now checks the manifest (29961d9). | Kept, with a unit test. The fault test did not measure it alone. |
| A probe timeout of 750 ms instead of 150 ms | It exceeded the simulator's bound for a pause: seed 36 took 1,499 of 1,490 ms. |
| A probe timeout of 450 ms (a9ba0b0) | Kept. 2,000 SQL schedules pass with it and the simulator's TCP reset fix (7cd03f5), without which seed 1283 took 955 of 624 ms. |

The three runs of a99c0a7 have no failed request in a rolling restart. Neither have the four runs of 35d9dae
and 855795e, which lack both kept changes, so these runs do not prove a gain. They do show a cost: the median
first write after a pause took 1.35, 1.42 and 1.37 s on 855795e, and 1.78, 1.77 and 1.69 s on a99c0a7,
on other machines. That misses the goal of 1.5 s, and meets the test's limit of 6 s.

### Fault 24: a busy database leaves its interim node, which is then killed

| Seconds from the kill of node-4 | Event |
|---|---|
| -8.05 | Node-3, which has the tenant, is paused. |
| -1.63 | Node-3 serves again. |
| -1.19 | A read transaction is sent to node-3, and begins on node-4. |
| -0.5 to 0 | The test reads the owners, and node-4 does not own the tenant. A write takes 0.39 s. |
| 0.35 | The transaction's third request gets `STREAM_EXPIRED`, which is retryable. |

The tenant was never idle for 5 s, so node-4 had no reason to release it. Probably a cleanup on node-3 took
it: that node's log has failed cleanups of two other tenants just after the pause. A cleanup checks the owner
once, also after 29961d9, and `PublishExpiry` then requests a release from whichever node owns the database
by that time. The logs were at the level `warning`, so the move and its cause are inferred from the record
and the source. It was later [reproduced and fixed](failure-detection.md#background-work-and-live-owners).

### Fault 25: the previous release fails a write in its rolling restart

At 233 s of the upgrade run, a write got a retryable `FENCED`, "has moved to another node". The upgrade began
at 257 s, and only a23bdae has that error. Just before the write, five nodes logged timeouts of healthy peers
within 65 ms, so they probably disagreed about the placement. The run counts as failed. It has no violation
from the first upgrade on.

Its slowest probe write, after the finalization, took 58.0 s of the allowed 60 s, in six attempts of up to
17.5 s. One of them got `COMMIT_OUTCOME_UNKNOWN` with the cause "the client disconnected", although the client
was connected. Overlapping faults permit that code, but the message is misleading.

### Faults 21 and 22: a resend to a healthy node fails its request

Neither involves the terminated node. At a load average of 37, behind the proxies, every node logged
acknowledgement timeouts of healthy peers. The causes below are inferred from the logs and the code.

- 21: a write got `COMMIT_OUTCOME_UNKNOWN` that named its own commit. Its entry node had abandoned the
  first copy, which committed. The tenant then moved, so the resent copy found the record but no reply.
- 22: a connected client got `CANCELLED`, "the client disconnected". An abandoned copy waited 3.2 s for
  the writer lock and was cancelled. `RequestCopy::RunOnce` can cache that reply for the next copy.

35d9dae [fixes both](request-ids.md), with tests in `test_resent_requests.py`. No later rolling restart has either.

### Review of the test changes from a23bdae to 3c8e0aa

| Commit | Change | Verdict |
|---|---|---|
| 784da09 | An isolated fault exempts the tenants that its target owns, not those placed on it | The exemption is as strict in its rule, but covers more tenants: each tenant still belongs to one node, read from the store before the fault. The probes were weaker, since a placed tenant with another owner lost its time limit. Both sets are now probed, and the report prints the number of exempt tenants. |
| 21ea65c | Upgrade phases | Stricter |
| 6879788 | Barriers skip `CheckSuccession`; the grace period counts from the save; a time selects one version | Stricter. A barrier must equal its predecessor except for version and times, and excuses no fencing. The final cleanup also advances the tool's clock, which is as strict under the rule that expiry needs both clocks. The new time check accepts `NOT_FOUND`. |
| 8c1e15c, fbf5bac, 92cf763 | The polled lease | Stricter: an ended lease must permit no read. `COUNT_FROM_RESEND` was removed with its loop, and five lease mutants were added. |
| c4a7fe2, dcb889d, 757fd13 | Preload, hydration, damaged copies, and more schedules with disk caches | Stricter |
| c394b2a | The recovery check | Stricter. About a fifth of the SQL schedules now have exact clocks and default limits, so equal coverage of those faults takes a quarter more schedules. |
| 5222861 | Its partitions take effect, and the takeover count is exact | Stricter, except that the crash bounds rose by 240 ms, which was weaker. The crash now resets its sockets, and the bounds are 50 and 600 ms again. It skips peer partitions with two nodes or the previous format, which had no effect before. |
| 6abe80e, a199756, 2c5daec | New interfaces; refusals come from the limit for a tenant | As strict |
| Other edits of `mutants.toml` | Follow the code, or add mutants | As strict or stricter, by reading. The mutants were not run. |

About 10,000 SQL schedules at 2faa98c keep the restored bounds, but two miss other recovery bounds. In seed
4110 a write takes 1,858 ms of 1,740 after a store partition, which peers suspect only after 1.29 s. In
seed 9097 a read takes 140 ms of 66 after a shutdown.

## Shared writes, WebSocket, backups and undelete

A model that wrote none of the product compared the documents with the record, and added these checks.

| Promise | Document | Check |
|---|---|---|
| The saved commits of a request are its first ones, and `saved` names them. Only sequences had that check. | http-api.md | `saved_state.py`, with up to 24 autocommit statements |
| Deferred transactions that read before they write are queued | clients.md | `availability.py`, during isolated faults |
| WebSocket has the outcomes of HTTP, and close code 1001 means that a request did not run | clients.md | `websocket_client.py` |
| A replaced transaction of the extension gets `SQLITE_BUSY` at each `COMMIT`, and its connection stays usable | extension.md | `extension_workload.py` |
| Each database of a backup is one published version, also after an interruption | backup.md | `backups.py` |
| An undelete restores the deleted state. A purge is irreversible, and has erased everything when it returns. | deletion.md | `deletions.py`, `serial_order.py`, `idle_phase.py` |
| An upgrade from format 1 through the previous release loses nothing | upgrades.md | `--format-1-build-directory` |
| Forked children, concurrent streams of one socket, `/v1`, `/dump`, a backup's history, size limits, usage, rotation, and erasure on a node that missed a purge | | None under this load |

The new clients are added to the old ones, whose checks and limits are unchanged. A short run has 4 nodes and
16 clients, on a busy machine.

| Code | Run | Commits | Violations |
|---|---|---|---|
| 906ee94 | Seed 5, without the new checks | 313,266 | None |
| About 906ee94 | Two short ones without isolated faults, one of them from fd1fa6e | 9,795; 9,479 | None |
| Before 362e3a2 | Short, with isolated faults | | 113 failed transactions (26, 27) |
| The same | Seed 6, from fd1fa6e | 486,508 | 365 failed transactions (26, 27, 28) |
| 286d034 | Short, with isolated faults | | 3 failed transactions (28) and a failed command (29) |
| 96fe756 | Seed 7, from a23bdae, without isolated faults | 156,093 | A purged tenant in the backup (30) |
| 3e99284 | Short, with only isolated faults | 77,678 | None |

Each run below has default settings and its own virtual machine with 8 cores. Times are the slowest first read and
write, in seconds. The run from a23bdae has its isolated faults before the upgrade, so those times are that release's.

| Code | Seed | Commits | Kill or pause | SIGTERM | Overlapping | Worst storage | Cases of 27 | Violations |
|---|---|---|---|---|---|---|---|---|
| e655cd2 | 1 | 436,104 | 0.31; 2.37 | 0.30; 1.70 | 9.5; 23.3 | 1.05 | 1 | None |
| e655cd2 | 2 | 344,225 | 0.39; 1.87 | 0.54; 4.60 | 9.5; 57.0 | 1.05 | 3 | **1 failed transaction** (31) |
| e655cd2 | 3 | 428,324 | 0.34; 2.10 | 0.40; 3.65 | 8.6; 28.9 | 1.05 | 1 | None |
| e655cd2 | 4, from a23bdae, with a rollback | 361,114 | 0.51; 4.76 | 0.19; 1.97 | 10.1; 46.5 | 1.01 | | None |
| e655cd2 | 5, from fd1fa6e | 476,941 | 0.35; 2.25 | 0.33; 2.56 | 7.2; 32.8 | 1.01 | 2 | None |
| 8331efc | 1 | 428,284 | 0.30; 1.87 | 0.31; 4.10 | 12.3; 29.7 | 1.04 | 7 | None |
| 8331efc | 2 | 367,257 | 0.34; 1.85 | 0.38; 4.23 | 10.6; 31.8 | 1.05 | 3 | None, although 31 is not fixed |
| 8331efc | 3 | 420,178 | 0.32; 1.67 | 0.35; 1.96 | 11.7; 26.3 | 1.05 | 2 | None. Cleanup took 58 of 60 s. |
| 8331efc | 4, from a23bdae, with a rollback | 408,287 | 0.57; 4.71 | 0.20; 1.85 | 9.6; 29.5 | 1.01 | | **1 irreversible delete, P4** (32) |
| 8331efc | 5, from fd1fa6e | 490,673 | 0.33; 2.58 | 0.32; 1.81 | 9.6; 30.7 | 1.00 | 2 | None |

e655cd2 still had fault 30, and none of its five runs found it: each reads only 72 to 102 tenants of its backups.
On both commits, 2,000 schedules of each simulator workload pass.

The upgrade from fd1fa6e had these errors. Scripts start after its first stage, and the CLI and the extension after its last.

| Code | Stage | Operations | `SQLITE_BUSY` of a deferred transaction | No connection or reply, for clients that ignore `/health` | Other errors |
|---|---|---|---|---|---|
| e655cd2 | To a23bdae | 34,877 | 255 | 186 | 0 |
| e655cd2 | To this release | 45,383 | 114 | 301 | 0 |
| e655cd2 | Finalization | 14,333 | 3 | 0 | 0 |
| 8331efc | To a23bdae | 39,476 | 252 | 253 | 0 |
| 8331efc | To this release | 51,296 | 137 | 394 | 0 |
| 8331efc | Finalization | 14,002 | 3 | 0 | 0 |

### Faults 26 to 32

Fault 30 gave a wrong answer, and fault 32 lost a deleted database. The others only failed requests.

| # | Symptom | Cause | Result |
|---|---|---|---|
| 26 | After the kill of a node that did not own the tenant, its deferred transactions failed at once with `SQLITE_BUSY`, for 9 s | One client could not send its `COMMIT`. A deferred write did not wait for the writer lock, so the idle holder kept it for 10 s instead of 2 s. | Fixed by 362e3a2 and d0aa590 |
| 27 | At the owner's SIGTERM, a deferred transaction got `SQLITE_BUSY` | It read on the successor while the owner still committed | Not fixed, since a first read would have to wait for each failover. failures.md now names it. The new check first failed on it; it now allows and counts exactly this code, for this kind of transaction on the terminated node's tenants. |
| 28 | The same at the SIGTERM of another node, followed by a stall of 1.5 s | The reply to a leave announcement names no build, so the draining node classified all peers as format 1. For about 200 ms it ran every request itself, and took databases from healthy owners. The first guess, a stream on the placement successor, was wrong: the batons named the draining node. | Fixed by f7d61ed |
| 29 | A command of the cleanup phase failed with `SNAPSHOT_EXPIRED` | Inferred from the source: `gc` read a manifest copy that a node's cleanup had just expired and deleted | Fixed by 53e3617 |
| 30 | After a backup run without an error, a purged tenant was still readable in the backup | The name had an unfinished import, which the backup counted as unchanged. A killed import reproduced it. | Fixed by 0728dcc |
| 31 | At the end of another node's pause, a queued transaction got `SQLITE_BUSY` 0.23 s after its start | A transaction with an expired lease had sent its stale write 20 ms earlier. Inferred from the source: `WaitForCurrentWriter` releases the writer lock before the upgrade, which does not wait, and the other transaction held it then. | **Open.** The upgrade should keep the lock from that wait. |
| 32 | 3 s after the finalization, a delete succeeded, and its undelete 1 s later got `NOT_FOUND` | During the delete, the node logged that `format` was damaged, and assumed format 2, in which a delete retains nothing. | **Open.** A damaged `format` should be read again, and then fail a delete. |

### Review of the test changes from 599f396 to 96fe756

| Commit | Change | Verdict |
|---|---|---|
| 93d121e | The simulator no longer requires that a fenced connection stays refused, and its mutant is removed | P3 is as strict for each transaction: a commit is still a violation if another process published after its base version, even without changing a page. The removed rule refused later transactions, which now begin on a validated manifest. The simulator does not run the extension's repeated takeover (`ApplicationFile::SaveChanges`) or its repeated `COMMIT`. `src/vfs/commit_test.cc` and the new clients do. |
| 93d121e | `UNVALIDATED_WRITE_BASE` and `READ_QUEUED_COMMIT` edit other lines | As strict |
| e98dae4 | Each publication has its own labels; an undelete ends the grace periods | As strict, and stricter for the labels of an undelete |
| e98dae4 | The black-box test repeats a refused delete with `force` | As strict: the refusal is recorded as a delete that must not apply. |
| | The recovery check includes a peer partition of two nodes | Stricter |

All mutants' edits applied at 8c121ad. Seven were run, and all were detected: the two above, `RETRY_WITH_NEW_ETAG`,
`UPGRADE_PAST_COMMIT`, `RECREATE_RESETS_EPOCH`, `NO_SEALED_SEQUENCE` and `DEFERRED_COMMIT_COUNTS_AS_SAVED`.

## Run of f1ab200

Seed 1, on 8 cores of a busy machine: 702,186 operations, 419,079 commits and 317 faults. It **failed** with 7 violations.
68d8f78 passed that seed, but has both bugs: their regression tests fail on it.

| Violations | Symptom | Cause and fix |
|---|---|---|
| 1 of P6 | An open extension connection got "no such table" for a deleted database | [bugs/failed-schema-check.md](bugs/failed-schema-check.md) |
| 6 of deletion | A tenant's objects remained 60 s after `coldpage delete` | [bugs/late-cleanup-after-command.md](bugs/late-cleanup-after-command.md) |

## Runs of 6790835

Seed 1, each on 8 cores of one machine, at the same time. None had a violation.

| Run | Operations | Commits | Faults |
|---|---|---|---|
| Without an upgrade | 750,467 | 443,563 | 317 |
| Upgrade and rollback, a23bdae | 761,777 | 417,455 | 335 |
| Upgrade and rollback, 68d8f78 | 936,582 | 527,976 | 335 |

## Runs of e340ee7 and 9e35d30

Seed 1 on e340ee7 ran beside `.ci/run`, with 781,991 operations, 460,267 commits and 317 faults. It had no violation of P1 to P6, and
failed: two first writes after a SIGTERM [took 6.3 and 8.2 s](bugs/write-waits-for-draining-queue.md). Three runs of 9e35d30 have no
result, because their records were lost before they were read.

## Runs of cedec16 and 5fdaf59

Each ran on 8 cores of one machine, beside other tests. None had a violation.

| Run | Operations | Commits | Faults | Slowest write during overlapping faults |
|---|---|---|---|---|
| cedec16, seed 1 | 781,116 | 462,282 | 317 | 32.5 s |
| 5fdaf59, seed 2 | 777,817 | 456,257 | 317 | 55.9 s |
| 5fdaf59, seed 1, upgrade and rollback, a23bdae | 747,992 | 412,672 | 335 | 30.8 s |
| 5fdaf59, seed 1, upgrade and rollback, 68d8f78 | 989,293 | 563,213 | 335 | 30.7 s |

## Runs of bf0f6bb

Each ran on 8 cores of one machine, beside CI and other tests, at load averages of up to 106.

| Run | Operations | Commits | Faults | Violations |
|---|---|---|---|---|
| Seed 1 | 844,239 | 503,618 | 317 | None |
| Seed 1, upgrade and rollback, a23bdae | 717,394 | 391,552 | 335 | 2 of storage: a [cleanup backlog](bugs/cleanup-backlog.md) |

With that fix, the same upgrade of cbacd68 had 669,488 operations, 366,922 commits, 335 faults and no violation. Its storage check took 4 s.

The short run in `make test` of 8460d11 failed on 2 cores of that machine, at a load average of 112: four first writes during overlapping
faults exceeded 60 s. An import of `test_isolation.py` timed out in the same run. That load caused both is an inference.

## Runs of e46ca7a

Each ran on 8 cores of one machine, beside three other runs or tests. None had a violation.

| Run | Operations | Commits | Faults | Slowest first write during overlapping faults |
|---|---|---|---|---|
| Seed 1 | 887,232 | 534,368 | 317 | 35.4 s |
| Seed 2 | 900,771 | 541,145 | 317 | 39.7 s |
| Seed 3 | 1,005,831 | 600,696 | 317 | 22.7 s |
| Upgrade and rollback, a23bdae | 684,057 | 377,762 | 335 | 30.6 s |
| Upgrade and rollback, 68d8f78 | 899,936 | 514,602 | 335 | 46.9 s |

## Expired streams behind the proxies

Two encrypted runs of seed 2 beside CI, on 3886284d and ba469883, had 10 and 18 availability violations. Most were `STREAM_EXPIRED` in the phase `terminate_new_url`, after peers
had timed out on healthy nodes. The multiplexed peer connections were new, and so were the first suspect. That guess was wrong.

The proxies run on a thread of the harness. After each isolated fault, the same process read every manifest on a thread of its own, and with `--encrypt` also decrypted it. A timer on
the proxies' event loop showed a stall after most of those reads, of up to 0.39 s at a load average of 90, and nodes declare a peer unreachable after 0.45 s. So the harness injected a partition of all
nodes into a phase that allows no error. That short run had no violation, so the stalls of the two failed runs are inferred, not measured.

The reads now run in another process, and the harness prints the longest stall. No limit, workload or schedule changed. The next full encrypted run of seed 2, at load averages of 34 to 88, stalled
for at most 0.03 s, and had 737,848 commits, 331 faults and no violation.

One violation of the first run had another cause, and remains a known issue: a deferred transaction read on a node while the database had no owner, and another node then took it over.
That cause is from reading the code. Avoiding it needs a published takeover before a read that may never write.

## Review of the test changes since 0.4.0

A model that wrote none of them read each change. Four losses of strictness were already known: no keyed clients in an upgrade, no backup with default options, a
session reference that copies the product's refusals, and tests that assert a wrong result.

| Commit | Change | Verdict |
|---|---|---|
| 0978e52d | An upgrade from 0.4.0 has the keyed clients, the handovers and the whole check of the feed | Stricter. It restores the keyed clients, which start before the first node is replaced. The run from 0.3.0 is unchanged. |
| 1801ceb4 | Overlapping faults on nodes of both releases, with both CLIs and extensions | Stricter. The isolated faults and handovers of an upgrade still run only on 0.4.0. |
| 4cad2fef | The guarantees report the 44 violations beside 0.3.0 | Correct. No check changed. |
| 72ace492 | The session reference has the new rules for kept rows, and seed 1040691 is removed | It still compares every outcome, in both directions. **Looser:** that seed was the only expected failure for `describe` after a bare `BEGIN`. `test_describe_before_first_read_keeps_schema` restores it. |
| 40da7448 | The reference also searches at the first insert, and seed 1040691 passes | As strict. The seed passes because it takes another path, and not because of a fix. |
| bd2eb266 | A table that is made after the drop is no backup, unless there was one before | As strict: the reference allows a commit that the product now allows, and three tests with literal rows check that rule. Its two changed regression tests are stricter. |
| 99cc949c | `test_failover_on_slow_store` allows 60 s instead of 12 s, and requires the log line of a confirmed failure | **Looser** in time. The kill on a slow store, below, restores a limit: 10 s, at 750 ms a request instead of 1 s. |
| 65e07e0a | `test_transaction_avoids_failed_link` allows 4 of 10 statements on the failed link, instead of 1.5 s for one, and raises the idle timeout to 60 s | Stricter for the commit and a relay of 0.4.0. **Looser** for single statements, and no stream can expire. The failed link, below, allows no error at default settings. |
| 5bb79857 | `test_paused_entry_node_blocks_no_write` allows 18 s instead of 6 s | **Looser:** 8 of its 12 transactions may keep the lock. The paused entry node, below, restores 6 s. Two nodes and deferred transactions are new cases, with only the loose limits. |

The last three tests run on busy machines, so their time limits are restored in the fault test, and not in them.

Two of the four losses remain. The three commits of the session test copy the product's rules line by line, so only the tests with literal rows can find those rules wrong. Every
backup of the fault test still has `--accept-unproven-history`; `test_backup_proof.py` and the simulator test the default. None of these commits concerns the fourth.

## Partial faults

Models found five ordinary faults that this test lacked. They are [a phase of their own](../tools/fault_test/README.md#partial-faults), because a further kind of overlapping fault would change
the order of every seed, and its limit of 60 s would hide all five bugs. Each has an existing limit, which was chosen before the first run. The kill on a slow store has the 10 s
of the lasting store faults, since the manual gives that failover 2.5 s and five store requests, which exceeds the 6 s of an isolated kill.

The phase alone, on 6 nodes with 30 tenants, 24 clients and 4 script clients, at load averages of 190 to 210 on 32 CPUs. Times are those of the slowest first write.

| Fault | Limit | 0.4.0 | b455e639 | 77ed42b4 |
|---|---|---|---|---|
| Paused entry node | 6 s | **20.6 s, and 26 failed requests** | 2.4 s | 2.3 s |
| Failed link, after 5 s | No error | **9 failed requests** | None | None |
| Kill on a slow store | 10 s | **15.8 s** | 6.8 s | 7.7 s |
| Hung writes, from their end | 10 s | **13.7 s** | 2.1 s | 2.2 s |
| Refused writes, from their end | 10 s | 1.1 s | 1.8 s | 1.4 s |
| Nodes that fail `/health` meanwhile | 0 | 0 | **5** | 0 |

The bug of `/health` needs a node that has not tried a write, so this fault shows it only in some runs. 77ed42b4 has its fix.

A first run of the phase, with the default load on 6 CPUs at a load average of 170 to 190, was stopped before its check. Every node suspected every other before the first fault. During the failed link, the
proxies stalled for up to 3.8 s, and a first write took 66 s. The proxies then listed a node's descriptors for each new connection, and now do that once for all that are waiting.
They identify a connection through `sock_diag`, because reading the 104,000 rows of `/proc/net/tcp` took 0.22 s on that machine.

### Runs with the partial faults

Both had seed 1, 100 tenants and 6 CPUs, which other work shared. **No run with the default load has passed yet.**

| Run | Options | Load average | Operations | Commits | Result |
|---|---|---|---|---|---|
| Upgrade from 0.4.0 to 77ed42b4 | `--clients 48 --script-clients 8 --isolated-rounds 1 --faults 64 --busy-machine` | 112 to 184 | 507,505 | 313,209 | 195 faults, and no violation |
| Plain, b4f430e7 | `--faults 160` | 48 to 82 | Over 780,000 | Over 482,000 | Stopped after the partial faults, for lack of time. **3 violations.** Only the time limits and failed requests were checked, not P1 to P6 or `/health`. |

| Violation | What the record shows |
|---|---|
| The first write after the kill on a slow store took 10.3 s. | The failure was confirmed after 1.9 s, and the database's first commit ended after 6.9 s. Resent writes ended at 8.6 and 9.5 s, and the probe shared the next manifest write with 24 others. Inferred: resent writes are not grouped with the queue, and each step costs a store request. **Open.** |
| During the handovers, a queued transaction got `SQLITE_BUSY`: another node owns the database. | It had read 0.3 s earlier. The cause was not found. An analysis of the record shared the CPUs then. **Open.** |
| During the entry node's pause, a read of another node's tenant got `UNAVAILABLE`: node-4 did not finish the request. | It was sent 5.8 s before the pause, and ended after 11 s. The cause was not found. **Open.** |

Two results were close to their limits: a write took 5.99 s of 6 s beside the failed link, and 8.0 s of 10 s after the outage with status 503. Each restart after SIGTERM took 14 to 30 s,
including 3 s of settling, and failed no request.

## Following the manual

A model that wrote no product code followed the README and the reference pages, with odd names and
files, large values, wrong tokens, a full 8 MB tmpfs, and interrupted imports. It found no leak
between tenants. 150 random transactions on a disk that filled and emptied matched a model.

| Finding | Result |
|---|---|
| An admin export whose file was damaged or truncated under `--cache-dir` returned 200 and wrong bytes | Fixed: the response is aborted |
| With one write a second through a node, a 2.5 s `CREATE INDEX` by `sql --all` was fenced 3 times out of 3 | Fixed: it is repeated under a lease |
| `import DIRECTORY` silently omitted a database named `shop-journal` | Fixed |
| `sql --all` ignored `PRAGMA foreign_keys`, which a trial with `sql NAME` applied | Fixed |
| A full disk was reported as a short temporary file | Fixed |
| A pooled connection kept failing after the backup API changed the text encoding | Fixed |
| `PUT /admin/databases/NAME` with a SQLite file as its body created an empty database | Fixed: 400 |
| `verify` passes for a file that was damaged before its import | The manual now adds `integrity_check` |

## Open

- Fault 23 can recur if the peer network stalls for over 450 ms.
- Fault 20, and the limits below that concern placement, returns and holds, ended with [routing.md](routing.md).
- The test does not export through nodes. `tests/cluster/test_admin_export.py` damages that file.
- Fix 3 does not help a hot tenant above 64 MiB, and fix 7 does not apply above 4 MiB.
- A request is returned to its entry node only once. If that node's placement is still outdated, the peer
  relays the request, and its failure loses the reply, as in fault 18.
- A harmless request is unavailable while its accused node stays paused. See the review of 574f922. Its
  other finding is fixed: the hold is now repeated, and a test loses the first message.
- A stream with temporary objects, settings, or a transaction beyond a deferred `BEGIN` still takes its
  database back from the placement node.
- The simulator sends no stored SQL, and a lost text is no violation during the overlapping faults.
- The record has no reads by version number, and does not check the version that `--at` prints. With a
  window of 5 s, it reads only recent history.
- With about 5 faults at once, a probe write can take over 40 s, and took over 60 s in run 7. Fixes 11
  and 13 did not shorten that: run 11 had 7.3, 20.9 and 50.8 s (p50, p90, worst). Seed 2 on 4934131
  missed the 60 s limit with 65.5 s (fault 17). The worst on a99c0a7 were 34.3, 40.1 and 38.3 s, and
  58.0 s in the upgrade run.
