# Memory under many slow clients

**Requirement.** Under a cap of 1.25 times `--memory-limit`, a node survives each kind of request from many slow clients, serves another tenant,
and refuses excess requests quickly. Earlier tests covered some kinds, on one tenant and at 256 MiB, and sampled only anonymous memory.

**Method.** `tests/regressions/nodes/test_slow_client_memory.py` asserts the peak resident size (`VmHWM`), and uses no cgroup. That includes
27 MiB of mapped files, but not the socket buffers that a cgroup would also count. A cold node on 4 CPUs of a busy machine has 12 tenants of 11 MB and
the reference store. Its 179 or 1,433 clients read only the head of their reply. The figures at 256 MiB are of two runs, and the others of one.

| Request | Peak MiB at 256; the cap is 320 | Peak MiB at 2,048; the cap is 2,560 | Seconds until every client has a status, at 256 and 2,048 |
|---|---|---|---|
| Pipeline or cursor of 11 MB | 269 to 290 | 1,379 | 1.8, 4.1 |
| The same over a WebSocket | 260, 270 | 1,455 | 3.0, 13 |
| Sort in an open transaction | 270, 275 | 1,459 | 5.3, 6.4 |
| Query of an archived version | 265, 268 | 1,375 | 18, 48 |
| Dump | 258, 259 | 1,342 | 12, 2.5 |
| Row feed | 113 to 166 | 370 | 3.5, 5.6 |
| Replica's download | 144 to 222 | 965 | 1.2, 2.4 |
| Unfinished body or import | 84 to 162 | 737 | |
| Stalled followers of 6 MB commits | 210, 219 | 603 | |
| 40 updates or deletes of a whole table | 253 to 274 | 1,188 | 15, 9.2 |

It showed [stalled followers](bugs/stalled-followers-exhaust-request-memory.md), [cold feeds](bugs/cold-feeds-wait-for-history-memory.md) and a
[compaction](bugs/scattered-batch-memory.md). Commits of 100 kB from 192 clients peak at about 290 MiB.

**Open.** Two kinds wait instead of being refused. Queries of archived versions queue for their replay, and can be refused only after it. Exports queue for
the bulk pool, which at 256 MiB serves one of these in 2.5 s, so 36 of them did not all start within 60 s. Both queues serve batch programs that would
otherwise have to retry, so they were kept.
