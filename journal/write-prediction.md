# Two rounds for small writes in aged files

## Decision

The planner predicts what SQLite's page allocator and rebalancing read, and remembers the index entries
that earlier statements wrote. With auto-vacuum, a write fetches the whole pointer map.

## Causes

The files and classes are those of [key-inference.md](key-inference.md). Rounds are the most that
`prefetch-report` counted, without the commit. Each case now takes 2.

| Cause | Case | Rounds before | Change |
|---|---|---|---|
| A split of an interior page reads the pointer map entry of each child | One insertion, after 800 commits | 60 | The whole map is stored and fetched as one range |
| Full auto-vacuum moves the last pages of the file, and updates their parents | Deletion of 10 to 60 rows | 23 | The last two map pages are embedded, so round 2 can name those parents |
| A trigger looked up a row that the previous statement had inserted, by a key that is not its rowid | An order with three items | 4 | Written index entries are remembered |
| A second merge has other siblings | Deletion of adjacent rows | 3 | The distance grows with the logarithm of the writes nearby |
| A deleted entry of an interior page returns to the next leaf | `REPLACE`, `WITHOUT ROWID` | 3 | That leaf's siblings too |

Old index entries were found by rowid only if their first column was unknown, and only 8 of them. The
search now covers any key that leaves more than 3 leaves, for up to the time of one round. Together with
sections for more indexed columns, an update of an indexed state at 1.7 GB fell from 1,453 kB to 18.

With pages below 4 KiB, SQLite's first read spans several pages. Page 2 of an auto-vacuum file is in no
tree, so it was not embedded, and 16 of 69 joins through a node took a third round. `prefetch-report`
could not show that, because it opens an ordinary file. Those pages are now embedded, except overflow
and free pages.

## Options

| Option | Result |
|---|---|
| Only the map pages of the changed leaves and of the end of the file (the previous design) | Up to 60 rounds |
| The whole map. Chosen. | 80 kB more for each write at 190 MB with 4 KiB pages, and 530 kB at 260 MB with 1 KiB pages |
| A sibling distance that grows with the writes to one leaf | Range deletions still took 3 rounds, because each leaf has few rows |
| The same distance for insertions and deletions | 9 pages requested for 3 read. A split adds new neighbors, so insertions stop at 2 |

## What remains

- A key from `randomblob` or `random` is unknown in every pass. Its index is fetched whole (4.8 MB at
  1.7 GB), or missed if that costs more than a round.
- An expression index of a `WITHOUT ROWID` table has no rowid to search for, and is treated likewise.
- One insertion class could not be replayed with the bundled SQLite on one file: the page tracer, which
  drops writes, reported a malformed database. The file passes `integrity_check`.
