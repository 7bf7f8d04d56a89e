# Keeping the values of `STORED` columns

## Problem

An `UPDATE` recomputes every `STORED` column of its row, but updates an index only if the statement assigns a column that
the index depends on. So SQLite corrupts the index of a *stale* value, which is one that it would not compute again. A
value is stale if another version computed it, such as `round(2.675, 2)`, if a replaced function did, or if its input had
the JSON subtype when the row was inserted.

Release 0.3.0 recomputed stale values in an import and before the first write. That changed the application's data, and
so needed rules for JSON subtypes, foreign keys, full-text indexes, unique constraints and the application's functions.
`index_check.cc` grew from 277 to 1,446 lines, and the `recomputation-*` entries in [bugs/](bugs/) record what each rule broke.
Eight known issues remained, three of which corrupted an index.

## Options

| Option | Result |
|---|---|
| More rules for the recomputation | A file does not say which subtype or function gave a value, so no set of rules is complete. |
| Refuse files with stale values | It refuses correct files, and a node can store a stale JSON value itself. |
| A trigger that assigns the input | It [fires the application's triggers](bugs/update-corrupts-stored-json-index.md), and changes `total_changes()`. |
| Keep every value, and refuse a commit that corrupts an index | Chosen. It needs no knowledge of why a value is stale. |

The cost is that an `UPDATE` of a stale row fails until it also assigns an input. Import warns of that from a plain comparison
of each indexed column with its expression. That comparison can warn without need, as for a `REAL` column above 2^53, but it decides nothing.

## The check of a commit

It is the [comparison of changed pages](bugs/index-version-unproven.md) that already existed for copied index entries. Only if the two
key differences are unequal, or the index is new, does the commit scan the table. The scan decides.
It accepts a difference that the previous version also had: an index that was imported with `--keep-indexes` always differs on a node,
and the first scan refused commits that had not even changed its table.

A prototype saved a corrupt index for a row of 20 kB. If a row keeps its size, SQLite writes only the overflow pages that
differ, and no leaf. An overflow page does not name its row.

| Option | Assessment |
|---|---|
| Scan if a changed overflow page belongs to no changed leaf | Correct, but setting a timestamp behind a long document would scan the table, also for a document in another table. |
| Trust any recently read page that has a cell with this chain | A freed leaf can keep its cells, and name a page that another row now owns. |
| Search the recently read pages that belong to a tree, and scan if none owns the page | Chosen. The list is only a hint. After a scan, the connection discards its page cache, so that it sees the next read of that leaf. |

The comparison no longer requires equal definitions. `ALTER TABLE` changes no key, and the pages of a dropped tree are written before
another tree has them. So adding a column scans nothing, and keeps the index version beside an attached database.

### Cost

The first version listed all pages of the table in both versions, as the check for copied entries did. Two changes followed: a bitmap replaced the
sort that detects a repeated page, and the comparison starts at the topmost changed pages, which a search for their first rowids finds. They were not measured separately.

The table has a million rows of 170 bytes, and each thousandth has 20 kB. These are the medians of 40 commits in milliseconds of
the host thread's CPU time, from one run on a busy machine with SQLite 3.54.1:

| Commit | 0.3.0 | All pages | Changed subtrees | Changed subtrees, index on an ordinary column |
|---|---|---|---|---|
| Insert | 0.71 | 13.7 | 1.13 | 0.29 (0.3.0: 0.34) |
| Update | 0.66 | 14.8 | 0.97 | 0.32 (0.31) |
| Update in an overflow page | 0.67 | 21.5 | 3.23 | 0.42 (0.36) |
| Insert into another table | 0.55 | 12.7 | 0.60 | 0.28 (0.24) |

A search in an index or a `WITHOUT ROWID` table would need its collations, so the check still lists their interior pages. It also reads the first leaf of
each compared tree to learn its height, which can cost a cold database one more request for each.

## What the check omits

- A `STORED` column that all versions compute equally, such as `lower(name)`, has no computed index. Checking those
  [was tried and undone](bugs/application-index-check.md). With a replaced `lower`, the result is that of SQLite.
- In the extension, a key or condition that needs the application's own function or collation. The result is that of SQLite.

We first assumed that only a host with that function can update such a row. But an `UPDATE` that assigns no input never compiles the index's
expressions, so nodes corrupted `normalize(total)` and `WHERE normalize(name)`. A node cannot change any entry of such an index. So its check
hashes the `STORED` values that the index reads, and refuses a commit that changes them. A host can change those entries, so this rule does not apply to it.

## Indexes of replaced functions

Entries of a replaced `round` look like those of another version, so nodes rebuilt them, and the host then needed `REINDEX`. The upper 10
bits of the index version already said that a host had replaced a function, but a node's next commit cleared them. They now last until a
check finds that all indexes agree. While they are set, no request commits a rebuild. `import --keep-indexes` sets them for a file.
The manifest stores that option. Without that, the next `--update` rebuilt the index, and the option did nothing for an unchanged file.

Refusing reads too broke ten passing tests, so reads use the [overlay](bugs/read-commits-index-repair.md). A transaction that has read an
overlay cannot write, and without a repair its next attempt would fail too. So a request that writes, or leaves a transaction open, gets no overlay,
and only its statements that use the index fail.

## Tests

`tests/extension/test_stored_columns.py` has the invariant. Its property test writes random schemas with 3.40.1, with rows of up to 20 kB, and
runs each random transaction on Coldpage and on a local copy. Coldpage must refuse exactly those that fail or corrupt the copy.
`PRAGMA integrity_check` alone was too weak for that: it ignores a surplus entry of a partial index.
`test_index_differences_of_sqlite.py` runs the remaining surprises on both.
