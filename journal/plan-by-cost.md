# Planning by cost

## Decision

The planner compares three costs in one unit: rounds, requests with their bytes, and its own CPU time.
A long plan stops as soon as fetching all that it can reach is cheaper than naming its pages. A loop
under a `LIMIT` is followed while the next row costs less than the round that it may save. A join
behind an unknown filter waits for the next round if that is cheaper. These replace six fixed budgets
and four assumed selectivities.

## Problem

`prefetch-report` on the recorded statements of a CRM and a notes application showed two causes in the
planner. It named the 4,424 leaves behind an index that selects every row in about 200 ms, and then
often gave up and started again. And `LIMIT 1` behind a filter without a section took 5 rounds if no
row matched, or 12 on the largest table.

`coldpage explain` on five minimal cases, over TLS with the reference profile, on an idle 8-core
machine. Three runs of the new build, then three of the old one. The new build also has the changes to
sections, layout and fetching of the same days, so the gain is not the planner's alone.

| Case | Before: rounds, ms | After: rounds, ms |
|---|---|---|
| An unknown filter, then a join with a million rows | 5 to 6, 940 to 1,087 | 2, 184 to 210 |
| An index that selects every row | 3, 660 to 706 | 2, 173 to 213 |
| `LIMIT 1` without a match | 5, 516 to 557 | 2, 149 to 213 |
| `LIMIT 1` after a join | 5, 415 to 530 | 2, 128 to 169 |
| A scan of 34 MB | 4, 484 to 543 | 2, 250 to 269 |

## Each change alone

From `prefetch-report` with the cost model's priors. "Shop" is a schema of 9 tables with 62 statements
in the styles of Rails, Prisma, SQLAlchemy and decision support benchmarks, at 380 MB unless stated.
Milliseconds are CPU time on a loaded machine, and can be off by a factor of two.

| Change | Statement | Before | After |
|---|---|---|---|
| Reachable ranges and lookahead by cost, together | 146 CRM statements at 230 MB | Up to 77 rounds, 44 ms on average | Up to 3 rounds, 9 ms |
| The same | Shop: a join through an automatic index | 3 rounds, 10 s | 2 rounds, under 25 ms |
| Deferred reads, with the two above | Shop at 2.5 GB: a rare filter before a correlated subquery | 1,001 rounds, 1,009 MB | 3 rounds, 104 MB |
| Extrapolate at most tenfold, and not from a tree's first page | Shop: one week of rows behind a date index | 87 MB | 4.4 MB |
| The same | Shop: a join of six tables | 38 MB | 3.0 MB |
| A predicted byte costs more than a gap's, because it is decompressed | 4,000 wide rows behind an index | 80 MB of pages | 15 MB |
| Lookahead for partial sorts | Shop: `ORDER BY time, id LIMIT 20` behind an unknown filter | 27 MB | 0.7 MB |
| Unknown values from one cell are equal | Shop: `DISTINCT` after a join, with a `LIMIT` | 4 rounds | 2 |
| Seeks into embedded trees are evaluated under a `LIMIT` | A CRM existence test | 4 or 5 rounds | 2 |
| `OFFSET` does not skip the row of an unknown key | Shop: a page after a cursor row | 3 rounds | 2 if the table is cheap |
| `row_number()` is computed | Shop: the latest row of each group, then a join | 4 rounds | 2 |

With the first change alone, the reference templates of 5, 30 and 200 MB requested the same 35, 87 and
199 kB for a query as before. Their plans end before the first comparison.

## Interpreter speed

A branch on an unknown value copied and merged every register. A waiting path now saves a register
only when it is written. A lookup in a leaf with consecutive rowids needs no search, a cursor keeps its
leaf, and an unknown column that was unknown before is not merged. These were not measured apart, or on
an idle machine. The profile is now flat: no function of the planner has more than about a twentieth of
its time. Naming 2,900 scattered leaves takes 8 to 14 ms. A faster interpreter would have to process a
section's chunk at a time.

## Options and wrong guesses

- Running a second interpreter over unknown values would give the reachable pages too, but needs its
  own termination rules for recursion and coroutines. Reachability over the control flow graph is
  simpler, and errs only towards more interpreting. It was the only one built.
- Comparing fetch times alone was dropped before it was measured: a transfer overlaps the round's
  latency, so tens of megabytes would look free. The comparison includes their price.
- The first lookahead charged each request for the round's longer tail. It stopped so early that a
  filter of 1 in 100 took three rounds. SQLite does not wait for requests that it does not need.
- The bound on extrapolation was first a multiple of the last interval. Intervals stop growing, so a
  plan that could reach 64 MB never stopped, and took 400 to 600 ms. It is a multiple of all steps.
- Every later pass first counted as a failed lookahead. A join without sections then fetched 3,434
  pages for 29 under load. Passes that a dependent round explains no longer count.
- On a project tracker, statements read 5 to 30% of a table's leaves, spread evenly. Their exact
  requests merge into about the whole table, so the planner fetches it. Requesting such ranges as
  speculative, so that they are not decompressed ahead, showed no gain: 469 and 531 ms of node CPU for
  a wake, against 452 and 485. The machine was overloaded, so this is weak evidence. It was not kept.
- The odds of 1 for an existence test and 1 in 8 for a list, and the square root prior, are
  assumptions. No workload was large enough to fit them.

## What remains

- A column of zero bytes (`NULL`, 0 or 1) after a long value needs no overflow page, but the join index
  does not say which columns those are. Scans of the notes application fetch 32 MB and read 20 MB.
- On the 2.5 GB shop, a filtered scan of 2 million rows with a join fills the planner's 32 MiB. Each
  further pass starts from the first row, so such statements take 6 or 7 rounds (before: 22 to 30),
  and 4 to 11 s of CPU in the replay, whose time includes decompressing the pages again.
- A long loop is interpreted to its end if the rest of the program can reach a tree that is too large
  to fetch, even if nothing depends on the loop's result.
- An `EXISTS` with an unknown filter inside a list with a `LIMIT` takes up to 4 rounds at 2.5 GB.

## All changes together

Three alternating runs over TLS, with seed 3, on 32 cores. `docs/benchmarks.md` has the commands.

| ms | fd1fa6e | 5e73674 |
|---|---|---|
| Reference, p99 | 249.4, 253.3, 254.8 | 259.2, 264.7, 258.5 |
| Applications, p95 | 719, 660, 640 | 303, 310, 307 |
| Applications, p99 | 3,114, 2,807, 3,060 | 363, 369, 367 |
| Up to 500 pages, p99 | 3,169, 3,239, 3,250 | 317, 306, 320 |
| 2 GB, p99 | Not run | 296, 289, 297 |

The reference p99 regressed by 4 to 11 ms in each pair, while requests fell from 19 to 17. Fewer
duplicates are the likely cause, which was not tested. One earlier run of f8fd647 with seed 2 had 253 ms.
The slowest `join5_company` at 2 GB took about 380 ms in each run, with up to 100 ms of CPU time.

A herd over TLS on 16 nodes of 2 CPUs did not change: p99 was 1,664, 1,725 and 1,698 ms on d68718d, and
1,596, 1,668 and 1,693 on 3cafab6. Warm reads a second per core were 12,497, 11,508 and 15,089, and then
11,919, 12,638 and 10,802.

Under sanitizers, a node that stayed above 85% of its memory limit cleared its cache every 50 ms, and
scans made no progress. Sanitized builds now count allocated bytes. The loop itself is unchanged.
