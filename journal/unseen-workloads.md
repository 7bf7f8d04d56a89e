# Two rounds on schemas that the prefetcher was not written for

## Problem

The prefetcher met its targets on the three workloads that it was developed against, which says
little about a fourth. `shop` and `chat` were written from the shapes of Rails and Drizzle
applications, after reading the manual and before reading the prefetcher's code.

2,000 cold wakes each, up to 600 MB, 4 nodes, reference profile, every answer checked, no wrong
answer. These are single runs on a shared 32-core machine with a load of 30 to 60, so rounds are
reliable and times are approximate. Other parts of the product changed between the two runs too.

| Reads | p99 ms | Above 2 rounds | Most rounds | Requests | MB |
|---|---|---|---|---|---|
| `shop`, untuned | 390 | 137 of 1,899 | 11 | 20.1 | 1.23 |
| `shop`, after | 253 | 3 | 3 | 19.0 | 1.20 |
| `chat`, untuned | 273 | 1 of 1,909 | 3 | 19.8 | 1.15 |
| `chat`, after | 260 | 0 | 2 | 19.5 | 1.21 |

Both are now tuned against. Untuned, 15 of the 18 read classes of `shop` and all 12 of `chat` had a
mean of 2.01 rounds or less, and that is the better estimate for another new application.

## Each change alone

From `prefetch-report --no-observed-columns`, one page to a request.

| Cause | Change | Before | After |
|---|---|---|---|
| A materialized `ORDER BY ... LIMIT` stores a record inside a sorter's row, and the data flow lost its fields | Fields belong to graph nodes | 12 rounds at 600 MB | 2 |
| Those fields did not depend on the sort key, so its section was not fetched | They depend on the sorter's position | 1,026 kB at 200 MB | 72 kB |
| `EXISTS` and `count(*)` read no value, so their index seemed irrelevant | They depend on the cursors' positions | 3 or 4 rounds | 2 |
| An unknown filter under a `LIMIT` passes 1 row in 40 | Lookahead | 4 rounds and 1,437 kB at 30 MB | 2 and 478 kB |
| A ULID foreign key had a 3.8 MB section that led to a 0.6 MB table | Fetch the table whole | `chat` at 600 MB: 3,915 kB of sections, 171 of pages | 1,501 and 476 |
| A test in `CASE` or `coalesce()` counted as a filter | It matters only if its value does | 1,856 kB of sections | 1,006 |
| A foreign key after a long text is on an overflow page | The builder and patches read it | 807 kB at 600 MB | 432 |
| `postal_code` refers to `postal_areas.code` with no declaration | Infer natural keys from unique columns | 452 kB at 600 MB | 58 |
| Each sorter insertion moved half of the rows | Sort once | 50 ms to plan a `GROUP BY` scan | 12 |
| Any subroutine made every condition relevant | Only one that can precede a read does | 12 ms | 1.3 |

The minimum budget for optional sections of an external index rose from 0.2% to 0.8% of the file.
It had no separate measured gain. The reference join index has the same size from 30 to 600 MB; the
2 GB template was not imported again.

### Lookahead

The fixed selectivities stay. When a `LIMIT` is estimated to be reached by uncertain rows, the loop
continues for up to 64 times as many rows, 16 more extents of 128 KiB, or 50,000 steps. Counting
extents bounds requests as well as bytes. A limit of 30,000 steps left 30 MB tenants at 3 rounds.
Learning each statement's selectivity in the fleet-wide state was not built: it depends on the
parameters, and a fresh process does not have that state.

### Whole tables in place of sections

The first rule, a table smaller than the section, traded 1,235 kB for 1,451 kB in one query, so it
now needs a factor of 2. In the first end-to-end run the bytes did not fall. The likely cause was
that the fleet recorded one threshold size above which a section is needed, and this need is not
monotonic. It now records a bit for each power of two. 600 MB `chat` tenants went from 6.3 MB a wake
to 4.3 over all changes.

### Values on overflow pages

SQLite overwrites a row of unchanged size without writing its leaf, so no patch sees such a change.
A stale state would mispredict where an unknown one is followed both ways. Only essential sections
therefore take values from overflow pages.

## Unknown statements

Every statement was made unique with an unused `WITH` clause, on tenants of 30 MB and more. This is
the easy case, since each has a known twin on the same tables.

| Sections for an unknown statement | `shop`: above 2 rounds, requests, MB | `chat` |
|---|---|---|
| The fleet's most common, up to 4 MiB | 116 of 915, 28.5, 2.42 | 71 of 918, 30.1, 1.95 |
| Those of statements on similar tables, up to 16 MiB | 2, 24.9, 1.78 | 0, 23.7, 1.81 |

The second row includes the size bits above. Latency in these runs, with several at once on the
machine, was 417 to 542 ms at p99 under both designs, so the gain in time is not established.

## The stray third round

About one read in 2,800 took three rounds. A slow query log showed a section requested as round 2
while round 1 was finishing. `FetchMissingSections` checked the cache and the requests in flight
under separate locks, so a section that arrived between them was fetched again. The window is
closed. No test reproduces it, and the benchmark was not repeated often enough to confirm the cause.

## Aged tenants

After 700 commits on each template up to 200 MB, 14 of 1,200 `shop` reads and none of 1,200 `chat`
reads took a third round, with p99 at 308 and 271 ms. Twelve were the unknown filter, whose lookahead
ended too early. This run preceded the last changes to the join index.

## What remains

- An unknown filter that passes 1 row in 100, followed by a join into a large table, takes 4 rounds
  and 9.8 MB at 600 MB: the join's leaves use up the lookahead.
- A range bound that matches a truncated key can add a row to an aggregate and change its top N.
  The 3 `shop` reads above 2 rounds were two such aggregates, probably for this reason, and one scan.
- Updating an indexed column that has no section fetches the whole index: 4.9 MB at 600 MB.
- A profile of planning on `tracker` at 600 MB (3 ms) is flat, with 14% in zstd. It was left alone.

## A recorded application: Redmine

Generated applications contain only the SQL that their author thought of. Redmine 5.0.4 (Debian
5.0.4-5+deb12u1, Rails 6.1.7) was therefore recorded as a held-out test. It was chosen because it
installs from Debian with SQLite, and was filled and recorded without reading the prefetcher's or
the join index's code or manual pages. None of its files are in this repository.

- **Schema.** Redmine's own migrations and default data, with no `ANALYZE` or `VACUUM`.
- **Rows.** Synthetic events in time order, inserted by a script: issues with custom values,
  watchers, attachments, subtasks and relations, updates with journals, time entries, commits, wiki
  edits, forum messages, news and documents. Projects and users are skewed, updates favor recent
  issues, 13% of issues stay open, and text lengths are log-normal.
- **Statements.** On each template, six logged-in sessions requested 37 pages and 3 REST routes
  through Redmine's Rack stack, in one process, and all got HTTP 200. ActiveRecord's notifications
  gave each `SELECT` with its bound values. Query cache hits, schema queries and writes were omitted.
- **Trace.** A shape is SQL without its literals and list lengths. 1,500 cold tenants each run one
  statement that took under 20 ms on warm SQLite 3.40.1, cycling through the 941 pairs of shape and
  template. The history runs each pair once on another tenant.

| Template | Projects | Issues | Journals | Recorded | Distinct | Under 20 ms | Shapes of those |
|---|---|---|---|---|---|---|---|
| 30 MB | 12 | 5,176 | 22,158 | 10,284 | 2,353 | 2,353 | 510 |
| 300 MB | 48 | 50,847 | 222,783 | 10,216 | 2,947 | 2,881 | 431 |

Redmine writes a user's permissions and many ids into the SQL text. One source statement therefore
has many shapes, which gives the large joins more weight than they have in a page load. Of the
1,500 requests, 250 read more than 500 pages under stock SQLite, 2,141 on average, and the others 63.

### Untuned

Nobody who changed the prefetcher had seen these statements. One run of each build, on a virtual machine
with 8 cores: `replay --tls --nodes 1 --node-cpus 4 --speed 0.1667 --wakes 600`, which is the load of one
node in six. With `--wakes`, only the 200 warm-up wakes preceded the run, so most statements were new to
the fleet. No answer was wrong.

| Build | p50 ms | p95 | p99 | Maximum | p99 up to 500 pages | Most rounds | Requests | MB |
|---|---|---|---|---|---|---|---|---|
| d68718d, with fixed budgets | 189 | 368 | 535 | 3,793 | 281 | 54 | 39.2 | 8.3 |
| bbb154d and a few later commits, planning by cost | 170 | 321 | 418 | 483 | 276 | 2 | 21.9 | 6.9 |

The slowest statements read 2,400 to 7,400 pages, which are 5 to 30% of a table's leaves and evenly
spread. Merged ranges therefore cover the table: 31 to 67 MB, with 100 to 250 ms of the query thread's
CPU time. No section is missing. Fetching those ranges at speculative priority, so that they are not
decompressed ahead, showed no gain on a busy machine. That is not fixed.

## Accuracy with one fetch policy

`prefetch-report` replays SQLite's own page reads against the prefetcher, with the cost model's priors.
Recall is the share of the pages read that round 2 delivered, and precision is the share of the
requested pages that SQLite read. Planning time includes the schema parse and the decoding of interior
pages and sections, on one core of a shared 32-core machine. [Workloads](../tools/workload/README.md) describes the
applications, and [benchmarks](../docs/benchmarks.md) has latencies.

```sh
python3 tools/workload/generate.py /tmp/crm --seed 3
build/bin/prefetch-report /tmp/crm crm-200mb-s3 --queries 100
python3 tools/workload/generate.py /tmp/shop --application shop --size-mb 200 --tenants 150
build/bin/prefetch-report /tmp/shop shop-200mb-s1 --queries 15
```

| Workload | Queries | Most rounds | Recall | Precision | Planning ms, mean | Maximum |
|---|---|---|---|---|---|---|
| Reference, 5 MB | 301 | 2 | 1.000 | 1.000 | 0.5 | 1.8 |
| Reference, 30 MB | 284 | 2 | 1.000 | 1.000 | 0.7 | 2.8 |
| Reference, 200 MB | 86 | 2 | 1.000 | 1.000 | 1.1 | 4.1 |
| Reference, 600 MB | 23 | 2 | 1.000 | 1.000 | 0.9 | 3.0 |
| Reference, 2 GB | 15 | 2 | 1.000 | 1.000 | 1.8 | 3.0 |
| `tracker`, 200 MB | 121 | 2 | 1.000 | 0.935 | 1.2 | 4.9 |
| `shop`, 200 MB | 150 | 2 | 1.000 | 0.932 | 1.2 | 4.1 |
| `chat`, 200 MB | 136 | 2 | 1.000 | 0.940 | 1.5 | 6.3 |
| `campus`, 200 MB | 150 | 2 | 1.000 | 0.980 | 1.0 | 7.7 |

`tests/prefetch` makes the same comparison for about 100 kinds of statement, and for 960 generated
queries on 8 generated schemas.
