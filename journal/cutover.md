# Updating a database from a file that is being written

## Problem

A tenant had to stop writing for its whole import, and one process imported 10 to 18 small tenants a
second. The targets are a last pass under 1 s for 100 MB, and 200 MB/s of 5 MB files on 8 cores. All
times are from a virtual machine with 8 cores that also ran the test store, with the reference profile.
[docs/benchmarks.md](../docs/benchmarks.md) has the final figures.

## Design

| Question | Option | Result |
|---|---|---|
| Finding changed pages | Download and compare | 44 MB for 100 MB. Kept as the fallback |
| | A local state file | Lost when another machine continues. Not built |
| | Checksums in an object of the `Content` | A compaction would drop it. Not built |
| | Checksums in a hint, bound to `state_id` | Chosen: 0.2% of the file, and one PUT for each import |
| Publishing | An ordinary commit | Connections would keep a stale schema if two files have one cookie. Not built |
| | A replacement | An archive leaf and a grace period for each pass. Kept for changes of over half the pages |
| | A commit that starts a lineage | Chosen. The previous release reads, verifies and compacts it |
| A snapshot | A shared lock until the upload ends | Stalls rollback-journal writers for seconds |
| | Repeated unlocked reads, and then one locked read | Chosen |
| A WAL | SQLite's backup to `TMPDIR` | Adds 200 ms for 100 MB, and resets the schema cookie. Kept as the fallback |
| | Reading its committed frames | Chosen. A test compares it with SQLite's recovery of truncated and damaged WALs |

The metadata hash includes the WAL index's header. A commit becomes visible there only after its frames
are synced, so the WAL's own times could be recorded without that commit's rows.

## The last pass

Seconds for 10 to 12 passes, each after 100 scattered row changes in a CRM file of 100 MB. Each row adds
to the one above. Changes that share a row were not timed separately.

| Build | Rollback journal | Open WAL | A node owns it | Both |
|---|---|---|---|---|
| First version | 0.73 to 0.98 | 0.78 to 1.07 | 1.06 to 1.37 | 1.15 to 1.58 |
| Hints read with the manifest; a probe of 3 rounds instead of 5; the change log checked ahead | 0.68 to 0.89 | 0.87 to 1.05 | 0.93 to 1.21 | 1.07 to 1.35 |
| WAL frames read directly; the upload overlaps the release; the probe starts only after a change is found | 0.75 to 0.93 | 0.71 to 0.95 | 0.79 to 1.08 | 0.79 to 1.03 |
| The probe starts at once again; the listing of due cleanups overlaps the hints | 0.55 to 0.73 | Not run | 0.70 to 0.97 | 0.66 to 0.95 |

- Not storing the boot hint after an inline commit was wrong: a cold join took 3 rounds in 10 of 12 runs.
- Learning added the replaced pages' frames to the boot hint, 264 kB instead of 19. It is off for imports.
- With a limit of 512 KiB of log segments, the 12th pass compacted and took 3.6 s. The limit is 1 MiB.

## Bulk import

The files are 600 to 1,500 hard links to one 5 MB CRM file, so they are read from the page cache. One run each:

| Build | MB/s | CPU ms a file | Peak MB |
|---|---|---|---|
| 8 jobs, the earlier default (150 files) | 53 | 139 | 279 |
| 128 jobs, bounded by memory | 145 | 142 | 1,694 |
| 256 jobs, which free their memory after packing | 135, 143 | 150, 145 | 1,746 |
| The same with zstd level 1 | 161 | 96 | 1,866 |
| Level 1, 96 jobs | 192, 204 | 90, 96 | 1,570 |
| Level 1, 64 jobs (chosen) | 236 | 95 | 1,172 |
| Level 1, 256 and 96 jobs, on a store with four shards | 248, 264 | 84, 88 | 1,708 |

The guess that jobs alternated between the CPUs and the network together was wrong: freeing memory
earlier gained nothing here. The limit is the test store, whose writes to its one data file keep a
thread at 100% while the import uses 3 to 4 cores. Each file uploads 4.3 MB, half of it the hydration copy.

Level 1 compresses 2.2 times as fast as level 4, and stores 1.2 to 2.1% more on three applications' files.
Lower search depths at level 4 gained at most 19%. Only files of up to 16 MiB in a directory use it.

Fewer jobs cost time where a file needs little work. With 10,000 tenants of 0.5 MB and two processes, the
first and last pass took 50 and 13 s with 64 jobs, and 26 and 4.1 s with 256. Neither run lost a row. The
slowest commit to a file took 57 and 118 ms.
