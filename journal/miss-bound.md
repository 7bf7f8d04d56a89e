# One bound for unpredicted reads

## Decision

Each round that SQLite waits for earns the bytes that a round is worth. They are fetched from around the missed page in storage order, into the disk cache.
That is the ski-rental rule with the purchase spread over the rentals: a download needs bandwidth and a miss needs latency, so they overlap.
The [prefetcher's notes](../src/prefetch/README.md#unplanned-reads) have the details.

## Problem

The earlier fallbacks had the same idea and four holes: they ended at a third of the memory cache, followed overflow pages only in ascending order, did
not count a miss that a new pass predicted, and started again with each statement. Storage order needs no knowledge of a page, so it replaces the parts
of a tree, the parts of the file, the whole database, and the spill after 64 single misses in an object. Whole small trees and read-ahead remain.

## Method

A table of 400,000 incompressible rows (520 MB stored) and one of 100,000 orders. A new node with default limits and the `reference` store share 4 cores,
without TLS, on a busy machine. Every answer was compared with stock SQLite. Cells are seconds. A cold `count(*)`, which downloads the table, takes 1.13 to 1.26 s.

## Each change

Three alternating runs. "Before" is 46126760.

| Statement | Before | The bound | And prediction |
|---|---|---|---|
| A join on the bare column of `max()` | 4.80, 4.93, 5.16 | 1.88, 2.03, 1.96 | 0.28, 0.29, 0.29 |
| A join with the 100 largest of 100,000 sums | 5.04, 4.85, 5.34 | 1.95, 1.83, 2.09 | 0.89, 0.88, 0.61 |
| A backfill of 500 rows after `ALTER TABLE` | Stopped at 6; 26 in the bug's report | 1.76, 1.35, 1.87 | 0.37, 0.35, 0.38 |

Each row has its own prediction: the flag with which `min` and `max` skip a row, a sorter that is bounded by memory, and placeholder columns. Those are
written to a copy of `sqlite_schema`, because `ALTER TABLE` would check every row of a `STRICT` table.

With the bound alone, one value of 4 MB in reused pages took 0.41 s instead of the reported 30. A `DELETE` on 1.1 GB with 256 MiB took 2.7 to 3.7 s on three
forks; before, the first fork exceeded 40 s.

A plan that names tens of thousands of scattered pages has the same choice between requests and a download. `SpillPolicy` waited for twice an object's size
in waste, and all objects of a table reached that together. Three runs each; the first two columns alternated.

| Predicted lookups | Twice the size | Its size | **Also earlier, as the earlier batches' waste allows** | With the current batch's waste too (2 runs) |
|---|---|---|---|---|
| 6,000 | 1.33 to 1.37 | 1.34 to 1.35 | 1.46 to 1.54 | 1.22, 1.29 |
| 12,000 | 2.49 to 2.51 | 2.59 to 2.66 | 2.25 to 2.28 | 2.03, 1.91 |
| 30,000 | 4.29 to 4.48 | 2.91 to 3.08 | 2.55 to 2.66 | 2.26, 2.32 |
| 100,000 | 5.55 to 5.97 | 4.05 to 4.86 | 3.63 to 4.34 | 3.24, 3.48 |

The last column was not kept: one wide round of an ordinary wake could then spill, with no evidence that another follows. The first row is a cost: 283 MB
and 4,850 requests, instead of 48 MB and 6,120.

## SQL that stays unpredicted

Two runs on the node, and one in the extension with `cache_dir`, where `count(*)` took 1.76 s. Each makes 1,000 random lookups unless stated.

| Statement | Node | Extension |
|---|---|---|
| A join from a temporary table | 1.48, 1.44 | 1.73 |
| A recursion whose next key is in each row | 1.68, 1.97 | 2.14 |
| A trigger of the same transaction | 1.74, 1.83 | |
| `json_each` over `json_group_array` | 1.67, 1.51 | |
| Keys from an application's function | | 1.78 |
| A function that runs a query for each row | | 1.83 |
| 300 statements in one transaction | | 2.09 |
| 5,000 sorted keys from a temporary table | 1.80, 1.98 | |
| A scan through a temporary view | 1.54, 1.42 | |
| 100,000 keys from a temporary table | 3.56, 3.67 | |
| 10 keys from a temporary table | 0.75, 0.72, and 210 MB | |

With `--memory-limit 256MiB`, `count(*)` took 4.5 s, and the temporary table, the recursion, the sorted keys and the 100,000 keys took 3.5, 3.9, 6.6 and 5.9 s,
with at most 163 MiB. In the extension without hydration or disk, 169 MB download in 0.63 to 0.69 s; the temporary table, the nested queries and the
recursion took 0.80 to 0.86, 0.77 to 0.83 and 1.07 to 1.21 s. On 52 MB, little changed: 0.25 to 0.47 s against 0.24 to 0.59, with up to 76 MB fetched.

## Ordinary wakes

`prefetch-report` gives the same rounds, pages, bytes and requests before and after, for 409 queries of `shop` and 269 of `wiki` at 200 MB.
`coldpage-bench` ran the reference workload up to 200 MB, against the same commit without these changes.

| First requests | Before | After |
|---|---|---|
| 500 steady wakes, 3 runs that did not alternate: MB; requests | 14.41 to 14.43; 27.2 to 27.4 | 14.42 to 14.43; 27.4 to 27.6 |
| The same: p99 ms | 194, 182, 175 | 175, 180, 183 |
| Herds, 77 wakes, 3 alternating runs: MB | 0.238, 0.237, 0.240 | 0.242, 0.238, 0.238 |
| The same: requests | 19.7, 18.9, 20.9 | 22.5, 18.8, 19.8 |
| The same: p99 ms | 287, 282, 280 | 271, 257, 274 |
| Three earlier runs of those herds: requests | 19.8, 18.4, 19.4 | 19.9, 21.7, 21.1 |

The herds' mean is 1.1 requests higher. No wake among them took a third round, so none reached this rule; duplicates, which depend on timing, are the likely cause.

## Options and wrong guesses

- Earning all that the link transfers in a round, without its price, took the temporary table from 1.57 to 1.73 s to 1.27 to 1.51 s. But ten lookups then
  fetched 400 MB instead of 210, and were 0.1 s slower. The price stays, without its rise under load after the third miss: that would make a round worth 0.2 MB.
- Blocks beside a whole tree repeated its bytes: 85 to 92 MB for a table of 52. The tree is now deducted.
- A scan was first detected within 128 leaves of any of 15 recent reads. The distance now falls with the age of the read. That was not measured alone.
- Ending each walk of a tree when the planner's memory is full would also have ended the listing of the ranges that a full pass falls back to.
- Running the statement ahead on the planner's connection would predict any built-in function. It was not built: it runs the tenant's SQL twice, and
  sees neither temporary tables nor the application's functions.

## What remains

- Trees that exceed the caches. In the extension without a disk, 1,000 lookups in the 520 MB took 38 s, and fetched 1,253 MB until evictions ended that.
- From about 30,000 lookups a statement exceeds twice the download, and takes three times as long at 100,000. About half of that is CPU time of the
  query's thread. The likely cause is that each lookup reads and checks a block of 64 KiB from disk.
- The top-100 join takes 6 to 9 rounds, because SQLite misses while the planner still sorts.
- Nothing here was measured on a saturated node, where a miss earns a 32nd of the link.
