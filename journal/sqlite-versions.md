# Sharing a database between versions of SQLite

## Computed indexes

### Problem

`round(2.675, 2)` is 2.68 in 3.40.1 and 2.67 in 3.54.1. With an imported index on it, nodes missed rows
and accepted a duplicate in a `UNIQUE` index. Real numbers as text, `printf`, JSON and date formats differ
too. An `UPDATE` recomputes every `STORED` column but not its index, so those count as well.

### Options

Only the last one was built.

| Option | Assessment |
|---|---|
| Trust the writer's version in header bytes 96 to 99 | It names only the last writer. An old index that a new node has written once looks current. |
| `REINDEX` at each import | Copies files that are correct, and does nothing for stored databases or hosts. |
| Check at each wake | A scan before the first query, also if that query needs no such index. |
| Refuse every host with another version | Breaks the common index on `json_extract`, whose values nearly always agree. |
| A field in the manifest | Restores, forks and past versions would each have to carry it. The header does that by itself. |
| A version in the reserved header bytes, and a check at the first read of a root page | Chosen. |

The field holds for one change counter, so a commit by a release that does not know it invalidates it. The
VFS cannot rebuild an index in the middle of a statement. So nodes and the CLI compile a request's
statements first, if the database is unverified, and repair before they run. Where that prediction is
wrong, as for `pragma_integrity_check` as a table, the statement gets an error and no wrong row.

`PRAGMA integrity_check` was not used for the comparison. It seeks in the index for each row, needs the
application's collations, and fails for a whole table if one function is unknown.

The lexical classification errs towards a check. `json_extract` counts as dependent, because it parses
real numbers.

### Measurements

One run each, on a busy machine and the `reference` profile. Each file has one table and an index on
`round(price, 2)` by 3.40.1.

| Seconds | 116 MiB, rows of 200 bytes | 93 MiB, rows of 12 kB |
|---|---|---|
| Stored in format | 1 | 2 |
| Cold lookup by rowid, with no check | 0.14 | 0.15 |
| First lookup through the index, with the check and rebuild | 2.43 | 0.99 |
| Import without the check; with the check and rebuild | 2.03; 2.28 | 1.95; 1.84 |

The first version stopped the repair when the client disconnected, and never yielded its CPU slot. A client
with a timeout of 10 s could then never have repaired 2 GB. Now only the request's time limit stops it.

## FTS5

### Cause

SQLite's commit 3046039309 of 2023-10-12, released in 3.44.0, removed `p1->bDel = p2->bDel` from
`fts5MultiIterDoCompare`. Before it, a merged entry took the delete flag of the oldest entry that it
replaced, and a delete marker that met an entry without the flag was dropped with it. Since then, a merge
of a delete and a later insert has no flag, although an older segment can still have the term and rowid.
If an old library deletes the row and merges, that oldest entry reappears.

Two stock libraries took turns on a local file, with 400 `REPLACE` statements for each of 8 seeds:

| Library | Corrupt files with 3.40.1 | With 3.54.1 |
|---|---|---|
| 3.40.1, 3.42.0, 3.43.2 | 0 | 1 |
| 3.44.0, 3.44.2, 3.45.3, 3.46.1, 3.47.2, 3.49.2, 3.54.1 | 1 | 0 |

### Options

| Option | Assessment |
|---|---|
| Refuse all FTS5 writes before 3.44 | Breaks Debian 12's Python on tables that only it writes. |
| Refuse only commits that merge | Writes would fail at an arbitrary later time. |
| Nodes mark the tables that they write | Costs every commit of a node, and misses what is already stored. |
| The old host stores a hash of the structure records, and refuses if it has changed | Chosen first. Copies lost the refusal. |
| The old host scans the index for the affected entries, and the hash only saves the next scan | Chosen. |

An index with one segment has no shadowed entry, so `optimize` lifts the refusal. The 4 free header bytes
hold one hash for all tables. Without a hash, the header's last writer decides. So a local file that a new
and then an old library wrote before its import is not noticed, and neither is existing damage.

At first, nodes did nothing. An old host was then refused on its own imported table after a node's write
to any other table, a `VACUUM`, or an import that copied the file. So a new library's first commit after
an old one stores the hash of its base, later commits keep it, and an import keeps the last writer.

That still trusted the header's last writer, which a backup, `VACUUM INTO` or a local write to another
table replaces. No format marker shows the newer merge, but the entries do: one without the delete flag
directly above a live one with the same term and rowid. An old host now looks for that in one merge pass
over the segments, so new libraries and imports record nothing, and an index that a new library only
appended to stays writable. The cost is a read of all FTS5 indexes at the old host's first write.
