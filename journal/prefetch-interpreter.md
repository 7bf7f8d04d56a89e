# Predicting pages by interpreting bytecode

## Problem

A cold query has two fetch rounds, and SQLite finds its pages one at a time: 43 on average in the
reference workload, up to 847. After round 1, something has to name all of them at once.

## Options

Simulated before the code existed, as p99 latency on the reference workload:

| Design | p99 ms |
|---|---|
| One page for each request | 16,448 |
| Interior pages in round 1, frames on demand | 6,272 |
| Fetch the trees that the plan opens, up to 32 MB | 984 |
| Interpreter | 505 |
| Interpreter and whole trees up to 8 MB | 351 |
| Interpreter and join index | 283 |

Measured on the real code with `prefetch-report`, 200 MB templates, each mechanism removed alone.
Cells are mean rounds / most rounds / kB requested, with one page to a request.

| Configuration | crm | tracker | wiki |
|---|---|---|---|
| Everything | 2.00 / 2 / 140 | 2.00 / 2 / 111 | 2.10 / 3 / 70 |
| No sections in round 1 | 2.55 / 3 / 1,845 | 2.84 / 4 / 1,313 | 2.64 / 4 / 170 |
| No join index | 2.55 / 3 / 1,845 | 2.80 / 4 / 1,330 | 2.64 / 4 / 3,962 |
| No join index and no whole trees | 3.43 / 5 / 145 | 3.93 / 6 / 141 | 3.24 / 6 / 281 |
| No observed join columns | 2.00 / 2 / 140 | 2.00 / 2 / 111 | 2.10 / 3 / 70 |

The third round of wiki is its FTS5 class. Observed columns gained nothing here, because the join
index already infers these workloads' keys from names and values.

## Branches on unknown values

The simulation's prototype let every unknown condition fall through. That is right for a plain
filter, and hides pages behind `a OR b`, the second arm of a `CASE`, `NOT EXISTS` and the null row of
an outer join. Following each path to the end is exponential, and merging at post-dominators fails
because a `LIMIT` makes `Halt` the post-dominator of every filter.

The interpreter instead copies the registers, always runs the path with the lowest address, and
merges paths that reach one address. SQLite emits a loop body before its `Next`, so both sides of a
filter meet there before the cursor moves. Counters are shared by all paths, and a path carries a
probability so that an uncertain row counts as a fraction against a `LIMIT`.

## What the comparison with SQLite found

| Wrong guess | Symptom | Fix |
|---|---|---|
| A condition with no `LIMIT` and no later seek cannot change the pages. | A rowid range ran to the end of the table: precision 0.02. | The end test of a rowid range is always evaluated. |
| A real key seeks by comparison. | `id >= 500.5` missed the leaf of row 500. | Truncate and adjust the operator, as SQLite does. |
| A row behind an unknown filter can count a quarter in a top-N sorter. | 7 of 120 queries of one schema took 3 rounds, because a row that did not exist displaced a real one. | Such a row never displaces another. |
| A resident row is known. | With 512-byte pages a filter column was in an overflow page and stayed unknown: up to 363 rounds. | Read payloads through resident overflow pages. |
| No foreign key violation is outstanding. | A cascading delete took 5 rounds. | Track `FkCounter`. |
| Only a seek reads whole index entries. | The range test reads the overflow pages of the entry after the range. | Predict them in every leaf of a range. |
| `IdxDelete` has its key length in P3, or in P5 if it has a P4. | Every index update missed on 3.53.4, which has P4 and uses P3. | Use P5 only if it is set. |

The assumed selectivity first fell by a factor of 4 in each pass, from 1/4. Generated queries whose
filter passed about 1 row in 300 took up to 6 rounds. It is now 1/4, 1/32, 1/1,024 and then zero, so there
are at most 5, and a filter that no row passes takes at most 4 on a table of 12,000 rows.

## CPU

On the reference workload at 600 MB, 36% of planning is compilation (half of it the schema parse),
23% decodes interior pages that SQLite needs anyway, and 16% decodes join index chunks.

- The first version listed the leaves of each unknown seek at once. In the pass that runs while
  sections are in flight, that was a third of the planner's time on a node. Ranges are now listed
  only when speculation is chosen, and abandoned when a sample exceeds the budget.
- With UUID keys, chunk decoding was 49% of planning. Constant tag streams, one loop for each
  transform and block copies for dictionaries took a view query at 600 MB from 4.9 and 4.7 ms to 3.1
  and 3.8 ms in two alternating runs. The three changes were not measured apart.
