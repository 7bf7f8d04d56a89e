# Import, export and the other commands

## Problem

Import and export should run at 300 MB/s on 8 cores in under 512 MB, and no command should be slow
because a database is large or has many tables.

## Measurements

Seconds for `taskset -c 16-23 coldpage COMMAND` against `coldpage-store` with the reference profile.
Other jobs shared those cores (load average 50 to 90 on 32). Exports went to tmpfs and equalled their
source. The 20 GB file has 19 million rows of zeros and one index, so it compresses unrealistically.

| Command | 5 MB | 2 GB | 20 GB | 1,000 tables, 40 MB |
|---|---|---|---|---|
| `import` | 1.0 | 6.4 to 9.5 | 16 to 31 | 1.3 |
| `export` | 0.4 | 3.5 | 44 | 0.4 |
| `sql`, a point read | 0.2 | 0.2 | 0.3 | 0.2 |
| `sql`, a delete | 0.7 | 0.8 | 0.7 | 0.7 |
| `explain` | 0.6 | 0.9 | 1.0 | 0.6 |
| `verify` | 0.5 | 2.9 | 11 | 0.7 |
| `compact` | 1.4 | 2.5 | 6.3 | 1.3 |
| `fork` | 1.0 | 1.2 | 2.8 | 0.8 |
| `restore` | 0.9 | 0.9 | 1.2 | 0.9 |
| `snapshot`, `create`, `delete` | 0.7 or less | 1.1 or less | 1.0 or less | 0.8 or less |
| `inspect`, `versions`, `gc`, `list` | 0.3 or less | 0.4 or less | 0.4 or less | 0.3 or less |
| Peak MB of `import`, `export` | 29, 25 | 466, 227 | 504, 388 | 62, 77 |

An import of 2 GB needs 30 to 35 s of CPU, so 8 free cores bound it at about 480 MB/s. It reached 210
to 311 MB/s on the shared ones. A 20 GB file of ordinary data was not measured, and would hold about
170 MB more in group bodies.

## Changes

| Change | Before | After |
|---|---|---|
| Prefetch the first leaf of each tree: `compact`, 1,000 tables | 14.9 s | 1.3 s |
| Export in large ranges past the cache, one writer at a time: 2 GB | 6.2 to 10.3 s, up to 529 MB | 3.5 s, 227 MB |
| Overlap the join index with the groups: `import`, 2 GB | 6.9 to 7.7 s, 381 MB | 6.4 to 9.5 s, up to 466 MB |
| Keep frame offsets in 4 bytes, and reserve the segment's vectors: `import`, 20 GB | 616 MB | 461 MB |

The overlap's gain on an import is within the noise; it stays for [compactions](hot-tenant.md). It is
off above a million pages to keep two peaks apart, although the compressible 20 GB file did not show
a gain from that (504 MB).

The first guess for the export was the wait between batches. Prefetching one more batch and joining
consecutive pages into one write gave 6.5 to 7.2 s against 6.2 to 6.5 s, and neither was kept.

## The admin API

Seconds for one `curl` call to a node on the same 8 cores, with its caches dropped before each call.

| Call | 5 MB | 2 GB | 1,000 tables, 37 MB |
|---|---|---|---|
| Import | 0.5 | 11.6 | 1.5 |
| Export | 0.2 | 7.1 | 0.5 |
| Verify | 0.9 | 3.4 | 1.0 |
| Compact | 0.8 | 1.3 | 0.7 |
| Fork, restore | 0.6 or less | 1.0 or less | 0.7 or less |
| Every other call | 0.3 or less | 0.8 or less | 0.3 or less |

The largest gap is to the CLI, which took 7.1 and 4.7 s for the same 2 GB file: the API stores the
whole file on the node's disk first. 20 GB was not measured through the API.
