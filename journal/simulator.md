# The deterministic simulator

## Problem

The Spin models check three parts of the design separately, and the tests in `src/db` check the
interleavings that their author thought of. Neither runs the real commit, lease, rewrite and cleanup
code together under faults, and a failure on real processes cannot be repeated.

## Design

`tests/simulator` runs unmodified `Engine` objects on one thread. A schedule has 2 to 4 hosts (nodes,
embedded leases, unleased writers), 1 or 2 databases of at most 10 pages, and about 10 to 50
operations that start at random times. Each schedule enables a random subset of the operations and
faults, and each process draws its own low limits and retention.

```
build/bin/coldpage-simulator --seed 1 --count 2000 --jobs 2    # the CTest set: 3.8 s on 2 cores
build/bin/coldpage-simulator --seed 7 --trace
python3 tests/simulator/run_mutants.py --jobs 6                # 95 s
```

| Check | What must hold |
|---|---|
| P1 | Each manifest extends its predecessor by pending commits, or carries a requested replacement. An acknowledged change is saved, and a failed one never is. Labels stay. |
| P2, P5 | Every page that a client or the checker reads equals that of one state, and it is the state of the version that was reported. |
| P3 | No other process wrote between a commit's base and its publication, or since its unleased connection last committed. An epoch has one writer. |
| P4 | After each write to the store, every object of the current and retained manifests exists. |
| P6 | A transaction sees every change that was acknowledged before it began. With unbounded drift, only processes without a lease are checked. |
| Manifest rules | Versions, epochs and `sealed_sequence` advance as specified. No manifest references a dead object, and no name is reused. |
| Reader grace period | If all processes share one, no object is deleted before it ends. |
| Error codes | An error such as `CORRUPT_OBJECT` needs a fault that explains it. |
| Progress | Once faults stop, two hosts in turn commit to each database within 90 s, and every task ends. In a fifth of the schedules, cleanup must then leave no unreferenced object. |
| Runtime | No timer blocks, no task blocks under a mutex, and every 50th seed gives the same hash twice. |

## Options

Only the chosen options were built, so the others have no measurements.

| Question | Choice | Rejected |
|---|---|---|
| Tasks | Pooled Boost.Context fibers: 3.6 ms of CPU a schedule. | Threads that run one at a time, as in the unit tests, and `ucontext`: both make a system call for each switch. |
| Where a task can pause | At every wait, and before every outermost mutex acquisition (`--wrap=pthread_mutex_lock`). | Only at waits. `ACKNOWLEDGE_BEFORE_INSTALL` has no wait inside its window, so it could not be detected. |
| Crash | The process loses the store, its peers and its clients, and is destroyed later. A restart copies its cache files. | Abandoning its fibers leaks an engine for each crash. |
| Pages of a manifest | The checker reads them on a second scheduler, before any other event. | Trusting `state_id` would leave flush and compaction unchecked until some client reads. |
| Stale lease reads | After each acknowledgement, every process that can read under a lease does. | Random reads alone would have to hit a window of milliseconds. |

## Faults found

| Fault | Cause | Fix |
|---|---|---|
| The process aborts in `RebaseContent`. Found in the first 10 seeds. | An idle compaction started during a forced fork or import, waited for the writer lock, and rebased onto the new pages. | The rewrite checks that its queue is still open after it has the lock. |
| The process aborts on a name that ends in invalid UTF-8. Found by a damaged release request, in one of about 24,000 schedules. | Debian's `libspdlog` exports functions of an older fmt whose `{:?}` overruns such a string, and it was loaded before `libfmt`. Every message that quotes a user's text was affected. | `libfmt` is linked first. |

Both have tests in `src/db/lifecycle/lifecycle_test.cc`. No schedule violated P1 to P6.

Two reports were errors of the simulator. The final cleanup ran on a clock that was behind a
writer's, so retention had not ended; its clock is now ahead of all others. The hint fault stored a
hint for a database without a manifest, which cleanup rightly reports as damage.

## Long run

Commit `4af6d88`, seeds 1 to 1,008,000 on 24 machines: no violation.

Commit `22c2977`, seeds 1 to 1,000,000: no violation, hash `011d5108789de1c7`. It took 5 min 22 s
with 12 jobs on a shared 32-core AMD EPYC. Freed memory was overwritten (`MALLOC_PERTURB_`, with the
thread cache off), and `TMPDIR` was in memory. A seed names one schedule of one commit only.

Commit `29222ef`, seeds 1,000,001 to 2,000,000: no violation, hash `92d4b5fa3e607463`.

In the first run, 9,921,795 commits were acknowledged, 256,989 had an unknown outcome, and
1,698,406 were fenced. These succeeded too: 10,242,279 reads, 439,258 reads of past
versions, 1,051,456 creates, 248,046 deletes, 574,501 imports, 262,723 forks, 253,709 restores
and 1,820,190 runs of `gc`.

| Fault | Count |
|---|---|
| 403 | 2,814,814 |
| 409 or 500 | 3,310,952 |
| 429 or 503 | 3,307,529 |
| crash | 473,189 |
| damaged cache file | 20,382 |
| damaged or swapped boot hint | 178,102 |
| damaged reply | 439,126 |
| duplicate write | 2,725,618 |
| empty disk cache | 27,839 |
| late release request | 243,885 |
| late write | 3,011,508 |
| lease requests fail | 235,564 |
| lost reply | 5,889,497 |
| manifest writes fail | 472,459 |
| old disk cache | 84,316 |
| peer partition | 236,885 |
| preemption | 28,308,847 |
| process pause | 235,829 |
| request in a store partition | 11,572,970 |
| schedule with unbounded drift | 150,536 |
| second process with one node id | 236,034 |
| shutdown | 236,132 |
| slow reply | 2,572,623 |
| slow request | 2,617,650 |
| store and peer partition | 473,688 |
| store partition | 236,570 |
| thread stall | 3,127,729 |
| wall clock step | 90,891 |

| Path | Count |
|---|---|
| acknowledged after a takeover | 96,042 |
| cold load | 8,363,807 |
| compaction | 2,362,097 |
| delete after a checked grace period | 218,063 |
| deleted object | 5,545,327 |
| disk cache hit | 289,260 |
| final verification and cleanup | 268,808 |
| flush | 1,012,487 |
| group commit | 344,359 |
| late conditional write applied | 678,927 |
| lease read, embedded | 2,984,876 |
| lease read, node | 5,769,433 |
| read of a queued commit | 259,934 |
| release request served | 3,562,784 |
| saved after unknown | 82,070 |
| saved before unknown | 79,070 |
| takeover | 9,132,104 |
| validated read | 20,203,637 |

## Mutants

`mutants.toml` holds source substitutions, so the product has no mutation switches. CTest checks
that each still applies. At commit `29222ef`, all 49 are detected. Each of the 29 removals of the
Spin models has a counterpart:

| Mutant | First failing seed | Check |
|---|---|---|
| `NO_RESEND` | 6 | P1 |
| `412_REFUSES` | 1 | P1 |
| `SHORT_HISTORY_REFUSES` | 19 | P1 |
| `OVERLAPPING_WRITES` | 2 | P1 |
| `SHARED_WRITER_ID` | 2 | P3 |
| `RETRY_WITH_NEW_ETAG` | 1 | P3 |
| `COUNT_FROM_REPLY` | 86 | P6 |
| `COUNT_FROM_RESEND` | 821 | P6 |
| `WAIT_FROM_REQUEST` | 107 | P6 |
| `NO_DRIFT_MARGIN` | 2,000 | P6 |
| `CHECK_BEFORE_BEGIN` | 71 | P6 |
| `REPEATED_LEASE_ETAG` | 6 | P6 |
| `DELETE_REVOKED_LEASE` | 5,493 | P6 |
| `REUSE_INCARNATION` | 3 | P3 |
| `IGNORE_INCARNATION` | 47 | P6 |
| `OWN_BEFORE_LEASE` | 427 | P6 |
| `READ_LEASE_FIRST` | 123 | P6 |
| `READ_DURING_RELEASE` | 1 | P6 |
| `EVICT_UNRESOLVED` | 3,081 | P6 |
| `INSTALL_STALE_LOAD` | 58 | P6 |
| `TOMBSTONE_IGNORES_LEASE` | 11 | P6 |
| `NO_SEALED_SEQUENCE` | 2 | P4 |
| `PUBLISH_SEALED` | 1 | manifest rules |
| `LOWER_SEALED_SEQUENCE` | 1 | manifest rules |
| `SKIP_UNREADABLE` | 192 | P4 |
| `RECREATE_RESETS_EPOCH` | 3 | manifest rules |
| `FORK_KEEPS_NAMES` | 9 | manifest rules |
| `RESTORE_RETAINED_LIST` | 16 | P1 |
| `RETAIN_STALE_COPY` | 11,718 | P4 |

Four of them are approximate, because the code has no single statement for the rule.

- `CHECK_BEFORE_BEGIN` judges the lease by the time of the last renewal attempt.
- `READ_LEASE_FIRST` trusts the lease that a running watch read earlier.
- `RESTORE_RETAINED_LIST` first has to keep that list in the copies, which omit it.
- `RETAIN_STALE_COPY` starts a rewrite while the previous one is unresolved.

The manifest rules fail before an object is deleted, so they report some removals earlier than P4
would. These mutants have no model:

| Mutant | First failing seed | Check |
|---|---|---|
| `FIRST_412_REFUSES` | 5 | P1 |
| `TIMEOUT_REFUSES` | 1 | P1 |
| `GROUP_AFTER_REFUSAL` | 3 | P1 |
| `SHARED_GROUP_OUTCOME` | 1 | P1 |
| `READ_QUEUED_COMMIT` | 4 | P2 |
| `ACKNOWLEDGE_BEFORE_INSTALL` | 5 | P6 |
| `UNVALIDATED_WRITE_BASE` | 242 | P6 |
| `UPGRADE_PAST_COMMIT` | 2 | P2 |
| `FENCED_CONNECTION_WRITES` | 2 | P3 |
| `REBASE_DROPS_OBJECTS` | 5 | P2 |
| `REWRITE_AFTER_REPLACEMENT` | 76 | crash |
| `GRACE_IGNORES_LATER_UPLOADS` | 79 | reader grace period |
| `GRACE_SHARED_TOO_LONG` | 79 | reader grace period |
| `GRACE_SHARED_AFTER_RESTORE` | 14,019 | reader grace period |
| `JOIN_EARLIER_READ` | 640 | P6 |
| `RESTART_SKIPS_REVOCATION` | 100 | P6 |
| `READ_DURING_SHUTDOWN` | 854 | P6 |
| `EMBEDDED_LEASE_IGNORED` | 1 | P6 |
| `EMBEDDED_REQUEST_RELEASES` | 1 | P6 |
| `EMBEDDED_IGNORES_REQUESTS` | 1 | progress |

At first `EVICT_UNRESOLVED` survived 11,000 schedules. It needs a release that stays unresolved
while leases and reads work, then an eviction, then a read. Partitions that affect only manifest
writes were not enough: it survived 20,000. With a delayed read after each unknown outcome too, it
failed at seed 39,058 of that commit. The first `DELETE_REVOKED_LEASE` only stopped progress, because
the code does not take a missing lease for a revoked one; the mutant now does, as the model does.

## Review of routing, request ids and the polled lease

New seeds, in batches, on two virtual machines with 8 cores. A failure ends its batch, which is then
not counted. No schedule violated P1 to P6 or the retry rules. Six exceeded a bound on recovery time.

| Build | Workload | First seeds | Passed | Failed seeds |
|---|---|---|---|---|
| `5222861` | Engine | 71000000 | 110,000 | |
| `5222861` | SQL | 72000000 | 42,000 | 72007635 |
| `cc2f500` | Engine | 73000000 | 165,000 | |
| `cc2f500` | SQL | 74000000 | 84,000 | 74034246, 74037195, 74063698, 74089984 |
| `01a9b42`, before its rebase | SQL | 75000000, 76000000 | 24,000 | 76001075 |
| `cbee2e1`, before its rebase | SQL | 77000000, 1 | 11,000 | |

- **72007635, fixed.** Lease polls that waited through an earlier partition raised the p90 latency, so
  the node reported the next partition after 3 s. One silence now gives one sample.
- **76001075, fixed.** A node waited for all probers, although the owner had answered its own probe.
- **The four seeds of `cc2f500`** come from the simulated network: an endpoint that an earlier fault has
  reset drops data silently, where TCP answers with a reset. With that answer, all four pass. A real
  network that silently drops a pooled connection would add the same delays: one write took 3.0 s.

Reading the code found faults outside the simulator's reach, since it has no tokens, no `HttpServer`
and 1 GiB of request memory. The first two were reproduced by tests, and all three are fixed.

- A node that refused a resent write before it looked up the id gave the client `OVERLOADED`, although
  the first copy was saved. An error without `Coldpage-Settled` is now `COMMIT_OUTCOME_UNKNOWN`.
- The token of a re-created database got a cached reply of the deleted one, for the same key and body.
- An isolated node could cache a detached stream's retryable error, and then resend that request.

`GRACE_SHARED_AFTER_RESTORE` had survived for 330 s, but its rule is still needed: seed 1,758 of
`5222861` detects it. In seven batches of up to 25,000 other seeds, it was detected 3 times in 149,000
schedules, and at `a23bdae` 6 times in 76,000. The counts are small, but suggest that the simulator
reaches the case less often. The cause was not isolated. `cleanup_test.cc` now tests the rule directly.

## Not covered

- `S3Store`, join index sections and page size changes. These schedules have synthetic pages;
  [simulated-replies.md](simulated-replies.md) describes those with SQLite, the VFS and the server.
- Data races, and preemption between atomic operations or inside a timer. The simulator is left out
  of sanitizer builds, which do not follow its stack switches.
- Permanent damage to immutable objects or manifests. Replies, boot hints and cache files are damaged.
