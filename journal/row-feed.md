# The row feed

## Problem

A search index, a webhook or a warehouse needs the rows that a commit changed. The history has pages, without their trees.

## Options

| Option | Result |
|---|---|
| Triggers or SQLite's session extension at the commit | Not built. Every commit would pay, the extension's hosts may lack it, and the past would have no feed. |
| A map from each page to its parent, kept from commit to commit | Designed, and dropped. It finds a commit's trees in time proportional to the commit, but each request must first build it, and the index check could not share it. |
| The comparison of the index check, as `TreeDiff` | Chosen. It is stateless, and was already tested on commits. |

The index check may give up on the owner of a changed overflow page, and then scans. The feed may not, so it searches all trees: changed
pages first, then near page numbers and pages that changed since the last compaction, then the rest.

The rowid-order check, the size limit and the join index patch do not use `TreeDiff`. They need only the changed pages themselves.

## Decisions

- A restore has the next commit number and an inline record, just as a commit does. What tells them apart is that a restore starts a new log.
- Rows are decoded from records, not by SQLite, which would need a connection and a schema parse for each version. SQLite does evaluate the default of an added column.
- Deletes come first, in a pass of their own. `REPLACE` gives a row a new rowid, which can be lower, and a copy that uses the declared key would otherwise delete the new row.
  It also makes the order of keys a mere optimization, so an unknown collation needs no special case.
- A `reset` is followed by all rows, so a reader needs no second mechanism.
- The end of a version is a field of its last line, not a line, so every line is a change.

## Numbers

One node on two CPUs of a machine with a load of 48 on 32, the reference store, and a tenant of 200 MB with over 150 tables. Single runs, in seconds.

| Request | First version, cold | With one round for each tree level | Warm |
|---|---|---|---|
| 5,002 one-row commits | 47 | 14 | 5.0 to 5.8 |
| `since=0`: 444,840 lines, 253 MB | 84 | 31 | 7.0 to 7.9 |
| One change of an overflow page only, far from its leaf | 43 | 8.5 | 0.3 to 0.4 |

The first version read each table's root and first leaf in rounds of their own. The last case searched most of the database, and takes 1.2 s now that recently changed pages come early.
A warm commit costs about 1 ms on this schema, spread over reading the schema and the root of each table.

## Bugs from a review

- **A rebuilt table kept its rows** if its columns extended the old ones. A copy then gave them `CURRENT_TIMESTAMP` for a new column that was NULL, or
  violated a new constraint. Now a changed table keeps its rows only if none of its pages has changed. That costs all its rows when a commit adds a column and also writes the table.
- **A reader that did not read kept its CPU slot.** A tenant gets only two slots more than the node has CPUs, so a few such readers stopped its other requests. A response now releases the slot while it sends.
- **Open: versions repeat after a recovery from a backup.** A version number alone cannot tell the two histories apart. A jump of the numbers at the recovery would, but
  a manifest's rules and a backup's proofs assume consecutive ones. The fleet's cursor does expire then.

The B-tree fuzz target compares each input with a valid file, in both directions. It ran 110,000 inputs under the sanitizers without a failure.
