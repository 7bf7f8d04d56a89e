# The extension's cold path

## Decision

The open starts round 1, and waits only for the manifest and the boot hint. Round 1 also reads the
section bundle, a copy of up to 4 MiB of sections under a fixed key. The first statement validates its
version and fetches its leaves in round 2. Above about 300 MB the sections do not fit, and a third
round remains.

## Problem

An application opens, prepares and steps. SQLite locks the file for the schema and again for the
statement. Validating both, then fetching leaves, takes three rounds, and the VFS is never told the
statement.

## Rounds

| Option | Result |
|---|---|
| Open makes no request | `PRAGMA page_size` is wrong until the first read, and a missing database is reported late, as an I/O error |
| Reuse the open's version for any lock that has no running statement | The backup API also locks without a statement, and would copy an old version |
| Open blocks for round 1; an auto-extension parses the schema from that version | Chosen |

No row is answered from the open's version. The first statement validates its own, and its leaves are
fetched during that validation. Medians of 12 fresh processes on the reference profile: 211 and 217 ms
for a lookup at 12 and 600 MB, and 209 to 220 ms for five-table joins at 12 MB.

## Sections in a new process

With only the above, sections were requested with the validation, and the leaves in a third round. A
2 GB database needed a fourth, for its boot segment.

| Option | Result |
|---|---|
| Load the fleet-wide state in round 1 | It arrives no earlier than the boot hint, which also names the sections. Not built. |
| Get the SQL before the schema | SQLite has no interface for that. Not built. |
| Number the section keys, and request all | About 60 requests without duplicates, each with a handshake: an estimated 215 ms, against 180 ms for two narrow rounds. Not built. |
| Learn a bundle from earlier processes | It costs a fleet no storage, but each database's first queries stay slow, and a reader uploads at exit. Not built. |
| A bundle of 8 MiB in 6 ranges, smallest sections first | 600 MB stored 0.456 times its file, above the limit of 0.45. With 3 concurrent processes, its p50 / p90 were 291 / 381 ms at best (30 queries). |
| **A bundle of 4 MiB in 3 ranges, with all essential sections or none** | Chosen. 80, 200, 600 and 2,000 MB store 0.443, 0.449, 0.443 and 0.437, of which the bundle is 0.009, 0.013, 0 and 0.001. |

Rewriting the bundle adds several kB to each commit (an estimate), so a node's compaction first deleted it.
That gave the extension a third round on every database that a node had written, so nodes now write it too.
The essential sections of 2 GB are about 30 MB, and take about as long as a third round.

Over TLS, alternating on each query, with 2 concurrent processes on 8 virtual CPUs:

| p50 / p99, ms | 5 MB | 30 MB | 80 MB | 200 MB | 600 MB | 2 GB |
|---|---|---|---|---|---|---|
| Before | 230 / 294 | 241 / 328 | 321 / 524 | 319 / 626 | 347 / 804 | 458 / 782 |
| After | 196 / 287 | 207 / 276 | 228 / 299 | 228 / 317 | 316 / 508 | 315 / 465 |

"After" includes the planner's cost model. The bundle was not measured alone. 600 MB has none, and its
median is 88 ms above that of 200 MB, against 28 ms before.

## Sections in a running process

At 2 GB, a process with open connections still took three rounds: the bundle, the statement's sections, and the leaves. A node names the sections from
the statement, which the extension sees only after round 1. But an application starts most of its sessions with the same few statements.

So the process records the first statement of each large wake, and gives those to the prediction that nodes use. Their values are unknown, so it requests every
part of their sections, in a round of its own that takes no duplicates from the boot hint. The fleet-wide state supplies the database's size, without which
small databases would pay for 150 missing keys.

`cold_open.py --running`, with the seven statements of the reference workload, alternating with bbfabad7 on each query, on 4 CPUs that the rig shares.
Each cell is one run of 36 to 46 queries, so its maximum is also its p99.

| p50 / maximum, ms | 2 GB, before | After | 200 MB, before | After |
|---|---|---|---|---|
| With the connections that earlier wakes left | 315 / 451 | 257 / 315 | 194 / 295 | 190 / 438 |
| **With 256 connections** | 306 / 432 | 265 / 300 | 186 / 280 | 190 / 258 |
| The same, a second run | 327 / 408 | 272 / 305 | 200 / 255 | 201 / 257 |

The change sends no request at 200 MB. Three queries of the first run there took 314 to 438 ms on a busy machine, and their cause was not found.

The first version opened 256 connections at the second large wake. A host with a limit of 256 descriptors then got `EMFILE`, and a script that read two
databases paid for the handshakes. They now start at the eighth wake, and take at most an eighth of the limit.

Not built: a schema from another tenant for `prepare`, so that round 1 could wait for the statement. Column names and errors would then come from a guess.

## Start-up

| Step | Time | Change |
|---|---|---|
| Loading the library | 12 to 15 ms, before the open | None |
| AWS settings, static credentials, libcurl, OpenSSL and threads | About 9 ms under `strace` | None |
| The system's CA bundle | About 50 ms of CPU on each transfer thread | The hashed directory is tried first. The test store has one certificate, so no figure above includes this. |
| A TLS handshake | 4 to 6 ms of CPU. The machine's configuration prefers P-384, whose key exchange takes 29 times as long as X25519's. | Four threads instead of one. The choice of groups stays with the system. |
| The two manifest reads | Two copies and one | Three copies each, in a wake's first second |
| Growth of the descriptor table | An RCU grace period at 64 descriptors; not measured here | It grows before the threads start. |

Each variant has 30 queries, so differences under about 20 ms are noise:

| p50 / p90, ms | 5 MB | 200 MB | 600 MB | 2 GB |
|---|---|---|---|---|
| 2 threads | 204 / 247 | 247 / 296 | 322 / 410 | 383 / 470 |
| 4 threads | 205 / 253 | 229 / 283 | 310 / 429 | 355 / 449 |
| The same, with 2 copies of the bundle | 190 / 228 | 239 / 270 | 322 / 391 | 379 / 447 |
| **4 threads, and 32 connections after the boot hint** (kept from 64 MiB) | 211 / 230 | 235 / 288 | 320 / 403 | 335 / 446 |
| The same, with 64 connections | 223 / 277 | 249 / 308 | 329 / 418 | 342 / 417 |

More connections were a wrong guess: handshakes share their threads with the transfers. With 8 threads
and 96 connections, three processes saturated the machine, and the median rose from 283 to 341 ms.

## Against Litestream's VFS

`tools/vfs_bench/cold_open.py WORKLOAD --count 100 --jobs 16`, with one `--vfs` for each, on the same
`coldpage-store --profile reference`, alternating on each query, each in a new process. All 600
answers equalled stock SQLite's. The machine's load average was 45 on 32 cores.

| Database | Coldpage p50 / p99, ms | Litestream p50 / p99, ms |
|---|---|---|
| 5 MB | 212 / 294 | 3,268 / 13,730 |
| 30 MB | 217 / 295 | 3,392 / 24,854 |
| 200 MB | 303 / 410 | 4,346 / 16,055 |
| All 300 queries | 233 / 379 | 3,695 / 16,055 |

That is 16 times at p50 and 42 times at p99. Litestream was the npm package `litestream-vfs` with its
defaults and 4 KiB pages, on a replica of one transaction. The rig has no multipart upload, so the
replica was written to a directory and its one file was stored with a single PUT.

## Cached reads

| Change | Random lookups, relative to stock SQLite |
|---|---|
| First version | 1.22 to 1.36 |
| Open addressing in the memory cache's index | 1.09, 1.11, 1.19 and 1.21 in four runs |
| The same on a quiet machine, with a second LRU list for each database | 1.11, 1.21, 1.04, 0.99, 1.13 |
| Second-chance eviction, and values stored in the index; alternating with the row above | 1.07, 1.06, 1.08, 1.14, 1.16. Inside the noise, so not kept |

The excess is CPU cache misses in the lookup. A page table for each connection would avoid them, but
would pin frames outside the cache's limit. `xFetch` would avoid the copy, but SQLite then asks the
VFS for interior pages too. Neither was built.

With `lease=on`, the second read takes the database over. After that, 300,000 lookups in autocommit
mode from Python made no request besides the lease's renewal, and took 3.4 to 4.9 µs each. Stock
SQLite took 10 to 12 µs, since it locks the file for each.

## Finding the statement

| Option | Result |
|---|---|
| Trace hook | Replaces the application's hook |
| `FCNTL_PDB`, then the busy statement without a row | Chosen: 2.6 µs for 128 statements |
| Plan the text of `sqlite3_expanded_sql` | Literals can change the plan, defeat the plan cache and carry user data into statement texts |
| Recover the values by comparing the two texts | Chosen. They first differ exactly at a parameter, so no tokenizer is needed |

## Writers

A statement takes its version first and upgrades, because a statement that writes may write only a
temporary table, and must not take a database from its node. A write that loses queues for the writer
lock when it is retried, once: SQLite's busy timeout counts only its own sleeps, so a wait on every
retry would be multiplied by about 60. The first version waited a fixed 5 s, which stalled a
single-threaded program with two connections; the wait is now the connection's own busy timeout.

## Failures found by tests

- The first version asked for the running statement during the open, before SQLite had sent
  `FCNTL_PDB`, and crashed.
- `exit()` inside a write transaction hung: a due flush waited for the writer lock. Closing one
  connection while the same thread wrote on another had the same cause, so only the last close
  finishes background work.
- With a wrong token, the refused release was reported as busy and retried for 40 s. It is now a
  permission error.
- better-sqlite3 omits the progress callback, so that entry of the API table is null, and the first
  prefetch crashed.

## Figures of release 0.1.0

```sh
# With each template imported under its own name, on coldpage-store --profile reference with TLS:
tools/vfs_bench/cold_open.py WORKLOAD --count 100 --jobs 2 \
  --vfs coldpage build/lib/libcoldpage 'file:{}?vfs=coldpage'
```

The figures below are of release 0.1.0, which had another HTTP client and no hydration. The table has three
runs on the queries of seed 1, from before the open to the last row. The store shares the machine's
8 virtual CPUs. Loading the library takes another 13 ms.

| Database, MB | 5 | 30 | 80 | 200 | 600 | 2,000 |
|---|---|---|---|---|---|---|
| First queries in a run | 100 | 100 | 100 | 100 | 76 | 100 |
| p50, ms | 196 to 206 | 207 to 213 | 224 to 228 | 228 to 231 | 306 to 316 | 315 to 317 |
| p99, ms | 257 to 287 | 276 to 293 | 299 to 321 | 316 to 326 | 448 to 508 | 459 to 465 |

A first query opens 15 or more connections, on up to four threads. Their TLS handshakes bring it to about
130 ms of CPU time with P-384, so processes that start together on few cores are slower.

Inside a transaction, with the pages in the memory cache (`build/bin/cached_reads FILE URI TABLE`,
80 MB, five runs on a quiet machine):

| Read | CPU time, relative to SQLite on a local file |
|---|---|
| Full scan | 0.89 to 0.95 |
| Lookups within SQLite's own page cache | 0.98 to 1.05 |
| Random lookups over the whole table | 0.99 to 1.21, median 1.11 |
