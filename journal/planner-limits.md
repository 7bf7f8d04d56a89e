# Bounding the planner and the join index builder

## Decision

Coldpage's own code is bounded by counts of steps, bytes and reads, so that the simulator stays
deterministic. Past a limit it stops predicting, which costs only rounds. Its SQLite calls are bounded
by `src/sqlite_guard`: inside a request by that request's limits, and outside one by 5 s of CPU time.

## Problem

The guard cannot stop code outside SQLite. That code has no unbounded recursion, but a review of its
loops found work that no budget counted. On a node with a query timeout of 2 s:

| Input | Before | After | Cause |
|---|---|---|---|
| An `INSERT` of 12,000 blob literals with a zero byte | 46 s | 0.1 s | The text was searched for each blob |
| A recursive query that adds a 1 MB text | Over 60 s | 0.07 s | A conversion counted as one step |
| `SELECT ?250000;` 128 times | 1,276 MB | 66 MB | Each program had its own arguments |
| An import of a table with 200,000 foreign keys | Over 60 s | 1.2 s | Each was compared with all others |
| An import of 2,000 indexes on a table whose key has a 1 MB name | 1,951 MB | 293 MB | Each index repeated the name |
| An import of cells that overlap and have a cyclic overflow chain | 1.2 s | 0.15 s | Each cell was followed |

Cyclic, shared and 5,000-level B-trees were already harmless in the statements that were tried.

## Options

A limit in each loop misses the products of nested loops, such as FTS5 terms, segments and leaves. All
walks use `TreePath::Advance`, so one ceiling on the view's steps ends them. The builder has one ceiling
on its page reads, for the same reason.

The planner cannot see a node's memory accounts, which are in a higher layer. `MemoryCharge` holds
untouched blocks of SQLite's allocator instead, which charges the current request.

With these limits, `prefetch-report` lists the same sections, rounds and pages on all six workloads.
