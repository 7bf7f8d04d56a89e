# Rows that the join index knows only in part

## Problem

Five workloads took two rounds, and all five had been tuned against. Three new sets of queries were
written to find what they do not cover:

- `campus`, a workload with the SQL of Django and Prisma. It was written after reading the prefetcher.
- 47 further statements on its schema: keyset pages, greatest row for each group, searches, writes.
- One order schema with no declared foreign key and no telling column name, in five key styles:
  random 62-bit rowids, text codes of varying length, BLOB UUIDs on 16 KiB pages, narrow rows, and
  `WITHOUT ROWID` with text UUIDs. Five queries each, three of them five-table joins, at 20 and 200 MB.

Only `campus` is in the repository. The other cases became tests in `tests/prefetch`.

`campus`, 2,000 wakes up to 600 MB, 4 nodes on 8 reserved cores, one run each, every answer correct:

| Reads | p99 ms | Above 2 rounds | Requests | MB |
|---|---|---|---|---|
| Untuned | 285 | 62 of 1,860 | 16.3 | 0.88 |
| After | 245 | 0 | 16.1 | 0.87 |

Other parts of the product changed between the two builds too, so only the rounds are due to this work.

## Each change alone

From `prefetch-report --no-observed-columns`, one page to a request. `campus` is at 600 MB and the
order schema at 200 MB, unless stated. Rounds are means.

| Cause | Change | Before | After |
|---|---|---|---|
| A flag on an overflow page is an empty prefix, which "matched" every value and counted against the `LIMIT` | An empty prefix is unknown, and certain rows replace the uncertain ones that were counted | 2.43 rounds | 2 |
| The same under `OFFSET` | Uncertain rows do not count as skipped | 3 rounds | 2 |
| A composite key whose first column is truncated matched several rows, so the rowid was unknown | Later columns exclude rows | 3,599 kB | 15 |
| An update or delete does not know the old value of an indexed column | Search the index's section for the rowid | 6,281 kB, 13 ms | 30 kB and a section of 609 kB, 2.3 ms |
| A cursor's bound comes from a column without a section, at 12 MB | Follow all rows of a range of up to 3 leaves | 2.80 rounds, 889 kB | 2, 33 |
| `WHERE title = ? LIMIT 1` with no index | After an equality or pattern test, fetch the rest of a table of up to 8 MiB | 4.55 rounds | 2 |
| An indexed foreign key with an arbitrary name had an optional section, or none | It is essential if its values resemble a key | Text codes: 2.9 to 3.7 rounds | 2 |
| Random rowids exceeded the 8% for essential sections | 20% | 2 or 3 rounds, 7 to 14 MB | 2 rounds, 14 to 18 MB |
| Interior pages of `WITHOUT ROWID` tables exceeded 8 MiB plus 1% of the file | 8 MiB plus an eighth | 13 to 98 rounds, 612 at most | 2.0 to 2.1 |
| Beyond that limit, an interior page was taken for a leaf in every pass | A resident one adds a level | 42 rounds in the test | 3 |
| A `WITHOUT ROWID` lookup by a truncated key counted as a filter | It is expected to find its row | 2,857 kB | 693 |
| Repeated trigger calls shifted the later ones, and a conflict with a deleted row ended the plan | Calls after equal writes share a trigger; conflicts are ignored | 3 rounds in the test | 2 |

The new sections and interior pages cost storage where they apply: the order schemas store 0.003 to
0.039 of their file size more, and the larger limit adds more for random rowids. The six workloads
changed by at most 0.001.

### Wrong guesses

- The early end of the `LIMIT` was first blamed on the rows that count as a quarter. Replacing them
  changed nothing until the empty prefix was found; the test needs both changes.
- The rowid of a deleted entry was first taken from its key. SQLite omits it for a unique index on
  `NOT NULL` columns, so it now comes from the table's cursor.
- A table section for every indexed column would also give the old key. It was not built: the text
  timestamps of one table would take an estimated half of the budget for optional sections.

An insertion into an ephemeral index moves up to 10,000 rows of a deque. It was left linear, and is now
charged for the rows that it moves, so that appends no longer use up a batch's steps.

## Aged tenants

`coldpage-bench replay --age-commits N --crash-after-aging` on the 5, 30 and 200 MB templates, with
distinct writes, one run each, every answer correct. The last two rows shared their cores with builds.

| Workload, commits | Reads | p99 ms | Above 2 rounds |
|---|---|---|---|
| `shop`, 700 | 777 | 256 | 0 |
| `shop`, 10,000 | 777 | 257 | 1 |
| `campus`, 100,000, with deletes and 14 schema changes | 1,032 | 262 | 0 |
| Reference, 100,000 | 823 | 384 | 4 |

The reference's miss is the company join, at 453 ms. It is not caused by the stored history. The
writes add 100,000 notes, mostly to recent deals, so in the former 5 MB tenant a company has 298 notes
at the median and 3,860 at p99, each on a leaf of its own, and SQLite reads them all to sort them. A
fresh import of the same rows took 476 ms at p99, with 152 ms of CPU.

One cause of its third round was removed. A table that is fetched whole filled the read-ahead window,
so the plan's next batch waited a round. A batch now counts as half of the window at most. On that
fresh import, 8 and 10 of 146 joins took three rounds before, and 1 and 2 after.

## What remains

- A join on a text column that is indexed but is no key, such as a surname, fetches the whole index
  and table, or takes a third round, until a compaction gives the observed column a section.
- A filter without a section that passes 1 row in 100, followed by a join, takes 3 or 4 rounds.
- Random keys make the planner decode one chunk of 1,024 rows for each lookup. The order schemas took
  321 ms at p99 over 1,000 wakes, with 67 ms of CPU; 15 of the 24 wakes above 300 ms were on the
  200 MB `WITHOUT ROWID` tenant.
- The extension in a fresh process still takes a third round for a join on a large database. Round 1
  ends before the statement exists, so it would have to fetch every section on every open.

## Prefixes in ranges, `IN` lists and sorters

An activity feed with a polymorphic join on 16-byte keys read 590 pages, and the planner fetched 50 MB. The join was not the cause.
A section cuts a foreign key to the prefix that identifies it, and three kinds of step took a prefix for an unknown value.
The figures are from `prefetch-report`, and each row includes those above it.

| Cause | Change | Before | After |
|---|---|---|---|
| A range after a prefix, as in `team_id = ? AND time > ?`, had no known start, so its loop covered the whole team. The cost model then chose the whole joined table | The seek completes the prefix, from the interior pages or from a key that the section stores whole | 50.5 MB, 42 ms to plan | 3.5 MB, 22 ms |
| The values of an `IN` subquery had no order, so no row counted toward the `LIMIT` | Up to 1,024 prefixes are sorted, and count if all neighbors have a known order | 3.5 MB, precision 0.45 | 1.5 MB, 1.00, 8 ms |
| A top-N sorter kept every row after the first key that was a prefix, such as a timestamp in an index | It stays sorted, and drops a row that is certain to follow the N-th | 1,857 pages for 82, in a test | Precision above 0.8 |

Variants of the feed, with binary, time-ordered and random UUIDs and timestamps of 26 bytes, showed four more causes:

| Cause | Change | Before | After |
|---|---|---|---|
| A descending loop seeks only the prefix, and has its bound in its end test | The columns of the end test are completed too | A join after a top-30 subquery: 26 MB | 3.8 MB |
| A descending sort visits its `IN` list backward | That sorts the prefixes too | 3.8 MB | 0.2 MB |
| The middle leaf of an index had the end of a group, so groups seemed small and the sort key got no section | Two leaves are sampled | A scalar subquery under `OFFSET`: 27 MB | 1.1 MB |
| The estimate of the remaining work ignored that a full sorter ends inner loops early | Their rows grow with the logarithm of the runs | The same with random UUIDs: 28 MB | 1.6 MB |

The first sorter put a short prefix before the longer ones that it matched. Its N-th row was then too strict, and one variant took a third round.
A `LEFT JOIN` on a prefix still has a precision of 0.3, and a feed without a time bound fetches 26 MB for 3,400 scattered pages, by cost.

The sorter was the first guess for the feed, and changed nothing there. Treating equal prefixes as equal columns in every comparison
was rejected: a binary search is wrong if a prefix has several values, and completion checks the values at both ends.
