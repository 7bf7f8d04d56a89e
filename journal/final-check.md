# The independent check of 0.4.0

## Problem

The fault test shares its authors with the product, and most features of 0.4.0 were tested one at a time. So a model that wrote none of the code listed
the promises of the brief and the manual, and checked them with a separate load, fault schedule and checker. That checker is not in this repository.

## Method

Four nodes serve 32 databases from the `reference` store, through proxies between the nodes. Clients record each request and reply with its times. Each
transaction appends to a hash chain, so a reply names its exact state. The checker searches for a serial order that agrees with real time, and replays every
state on stock SQLite to compare rows, exports, replicas and copies from the row feed.

A run has a phase without faults, then single faults, then overlapping ones. At the end all nodes are killed, and nodes with empty disks read and verify every database.

| Faults of | Kinds |
|---|---|
| A node | SIGKILL with its own, an old, another node's, a damaged or an empty cache, or with writes still on their way; SIGTERM, also of half the nodes; SIGSTOP; running a quarter of the time; a full disk |
| The network | A node cut off from the store and its peers; held, delayed and truncated peer traffic |
| The store | Throttling, an outage of about 30 s, errors, lost replies, late writes, short and damaged bodies, also of keys, jobs and feeds alone |
| Commands and the extension | SIGSTOP, and SIGKILL of commands |

Each seed runs plain and encrypted. In the encrypted run a third of the databases start plain, `key rotate` and `key destroy` run throughout, and the nodes
exchange their master keys as they restart. The final read has only the new master key.

## Promises that were checked

| Subject | Check |
|---|---|
| P1 to P6 | No commit is lost, repeated, merged or visible after a definite error. Each read shows one saved state, no older than the last acknowledgement. `verify` and `integrity_check` pass. |
| Replies | Retryable codes, exit code 4, `saved`, the order within a request, idempotency keys and their final errors, over HTTP, WebSocket, libSQL's client, the CLI and the extension |
| Availability | After one fault, one of five requests takes at most 1 s to read or 6 s to write. SIGTERM and the handovers that follow fail no HTTP request of a stream without state. Service resumes within 60 s. |
| History | A time, number or label always selects one state, through HTTP, the CLI and exports. A past version refuses writes. Restores, forks, deletes, undeletes, purges and backups fit the serial order. |
| Encryption | All of the above during rotations. No file of the store or of a cache has a marker from an encrypted database, and the same scan finds it in a plain run. |
| The fleet's feed | Each commit has an entry within 5 s, or 60 s near a fault. No cursor expires. A consumer of both feeds ends with every database's last state. |
| The row feed | Versions ascend, each `before` matches the copy, and the copy equals the replay, across schema changes and resets, with and without `follow`. |
| Jobs | Each database gets a write exactly once, across pauses, resumes and repeated starts. Every job finishes. |
| `restore --all` | Each database is restored once, by a job or by a command that is killed and resumed. An undo returns to the replaced state. |
| Replicas | libSQL's client, and the pulls of Turso's protocol, get one whole version that is no older than the sync. A push is saved as a whole or not at all. |
| Tokens | `ro`, `data` and `tables` tokens, and expired, revoked and other databases' ones, get nothing outside their limits from queries, dumps, feeds or pulls. |
| Shared interactive commits | Transactions on separate pages show only saved and current rows, and are atomic. They reached 19 to 28 commits a second, so they shared writes. |
| Request limits | A burst stays within the rate. `RATE_LIMITED` saves nothing and interrupts no transaction. The query time rolls a transaction back, keeps the earlier commit, and survives a restart. |
| Size limit, blocked writes and usage | A refused write is not saved, and `rows_written` is within its bounds. |

Sequential scripts also checked that revocations and request limits hold for past versions and after restores and imports, and that a reused name shows nothing of its
deleted database. Another script raced `key destroy`, `key rotate`, imports, forks and the reuse of a name in 477 rounds, and no database became unreadable.

## Promises that were not checked

- Latency, cost, request counts, overload and memory limits, and the 50 and 500 ms of followers.
- Upgrades and earlier formats, clock errors, and crashes that requests cause.
- Key servers, a separate key store, TLS, public keys, admin and signup tokens, and any store but the simulated one.
- That destroyed keys leave old copies unreadable, that a rotation leaves no plain object, and that a purge erases caches.
- Recovery from a backup, the expiry of cursors and idempotency keys, migration directories, `verify` and `gc` as jobs, `top`, traces and metrics.
- Handovers for CPU load. Those of these runs followed restarts and a slow node.
- The real client of `@tursodatabase/sync` under faults. The load sends its requests itself.

## Finds

No commit was lost, and no answer was wrong, except for the first find.

| Find | Found by | Result |
|---|---|---|
| A trigger's message that began with `duplicate column name` let the rest of a push commit. | Review | Fixed |
| A push whose `COMMIT` failed on a deferred foreign key held the writer lock for 2.1 s. | Review | Fixed |
| A draining node refused or aborted row feeds without `follow`, and replicas' syncs. | Seeds 1 and 2 | Fixed |
| `key destroy` exited with 4 after it had purged the database, if the key store then failed. | Seed 5 | Fixed: it exits with 6 |
| After an interrupted `key destroy` and a reuse of the name, the error said that cleanup finishes it. Nothing destroys the keys then. | The race script | The error and the guide say so. The new database still shares the old keys. |
| libSQL's sync through a node other than the owner does not end during ten commits a second of 80 pages. With 20 pages it took 0.4 to 1.2 s, and on the owner at most 0.3 s with 200. | Seed 1 | Open. Forwarding those requests to the owner should fix it. |
| A deferred transaction's write got `SQLITE_BUSY` with "owns the database". The known issue named a handover, but the logs show a suspected owner, and a short pause reproduces it. | Seed 1 | Open, now with a test. The checker prints it and does not fail. |

## Runs

The two runs of a seed shared 8 cores of a machine whose load average was 40 to 175. Each cell has the plain run and then the encrypted one.

| Seed | Build | Commits | Faults | Handovers | Result |
|---|---|---|---|---|---|
| 1 | cf0ab05b | 14,069; 13,542 | 48; 48 | 12; 11 | Failed: the drain; the suspected owner. Also 33 false reports, see below. |
| 2, plain with a restore window of 30 s | cf0ab05b | 21,736; 20,085 | 58; 56 | 17; 17 | Failed: the drain, 3 times in each |
| 3 | 58170b31 | 22,511; 23,305 | 52; 52 | 11; 12 | No violation. The command failed, because one corruption was reported under another promise than expected. |
| 5, only overlapping faults, for 200 s | 58170b31 | 25,810; 22,252 | 139; 136 | 14; 19 | Failed: one false report; the exit code of `key destroy`. With that outcome marked unknown, the rest of the record passes. |
| 7 | 88518160 | 20,348; 24,058 | 58; 52 | 10; 14 | Passed, in 475 s |
| 4, only overlapping faults, plain with a restore window of 30 s | 88518160 with the fix of 5d566b35 | 11,987; 14,275 | 41; 42 | 11; 6 | Failed: two false reports in the encrypted run. With corrected times, those databases pass. The run was not repeated. |

The false reports were the checker's errors. It did not list the final kill as a fault (24), exceeded the query time limit in its own audit (2), refused
`IDEMPOTENCY_KEY_FAILED` for a repeated `ROLLBACK` (6), counted one slow request's transactions as five requests (1), took an undelete's version for a commit's (1), and
dated a read of the backup at the end of one backup run although it followed the next (2).

To show that the checks can fail, 25 corruptions are applied to each encrypted record, one at a time, such as a lost commit, a job that writes twice, a stale replica and a missing
feed entry. Each was detected.

## The fault test's proxies

Reading owners in another process changes no limit, timing or check of the fault test, and the measured stall excuses nothing. Its truncation still reaches forwarded requests.
A request that can commit never uses a multiplexed connection. Through those proxies, 24 of 60 replies to writes were truncated, 19 of 72 to plain reads, and 2 of 16 to
multiplexed reads. A truncation closes the multiplexed connection, so most reads of such a fault use plain ones.

## Runs of the final source

The programs were those of 5509b90a, after the last fix. Four runs of the fault test overlapped on one machine, with 8 CPUs each, and the first two began beside CI.

| Run | Commits | Faults | Violations | Longest stall of the proxies |
|---|---|---|---|---|
| Seed 1 | 735,652 | 331 | 0 | 0.19 s |
| Seed 2, encrypted | 767,656 | 331 | 0 | 0.07 s |
| Seed 3 | 723,384 | 331 | 0 | 0.05 s |
| Seed 4, from 0.3.0: upgrade, rollback, upgrade and finalization | 1,000,433 | 345 | 0 | 0.06 s |

The independent check passed with seed 9, plain and encrypted, in 439 s.

The session test (`--statements 1000000 --jobs 16`) exited with 1. A process stops at its first difference, so it ran 837,207 statements in 1,693 sessions, of which five differed.
Seeds 584, 1279 and 1401 are listed differences of `describe` and of a changed schema. In seeds 458 and 1024, a table with the same rows as a cascading child counted as its copy, so
a valid rebuild was refused. That is a new known issue. Seeds 458, 1024, 1279 and 1401 also differ on 5fa1bd32, and 584 has since an earlier release. None lost or returned a wrong row.
