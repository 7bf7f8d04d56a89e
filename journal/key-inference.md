# Finding join columns without their names

## Decision

The builder looks up 12 sampled values of each column, and of each JSON member, in the keys of the
other trees. Names are no longer used. What a lookup cannot prove is guessed from values, in
`value_heuristics.cc`.

## Problem

Join columns were chosen by English suffixes (`_id`, `_by`), by table names, and by string sizes. Random
64-bit integers and email addresses were never recognized, so each hop through one fetched a whole
tree or took a round.

The test data is one order-management schema with German names, 23 join classes and 17 write classes.
Eight files of 160 MB to 1.7 GB vary its keys (UUID 4 and 7, prefixed base 62, 16-byte blobs, random
rowids, sequences, a mixture), `WITHOUT ROWID`, declared foreign keys, statistics (none, stale, fresh),
page size (1 to 16 KiB), encoding, auto-vacuum and aging. Five more (SHA-256, `BIGINT`, titles with
spaces, URLs, UUIDs in braces; 220 to 490 MB) were not looked at until the design was finished.

## Each change alone

From `prefetch-report --no-observed-columns`, so no plan had been seen at import. Sizes are of round 2.
The steps were measured with SQLite 3.40, and the final state with the bundled release too.

| Change | Case | Before | After |
|---|---|---|---|
| Lookups of sampled values | Random rowids, all classes | 2,893 kB, 6 join classes at 3 rounds | 462 kB, none |
| | Join on an email address, 6 of 7 files | 3 rounds, 5 to 7 MB | 2 rounds, under 700 kB |
| JSON projections | Join through a generated column, UUIDs | 5,331 kB; 3 rounds at 1.7 GB | 15 kB; 2 rounds. The index grows by 0.11% of the file |
| The first column that leaves the leaf is read too | 1 KiB pages | 5,539 kB | 367 kB |
| Identical prefixes are equal in ephemeral tables | Recursive `UNION` over a cycle of UUIDs | 5,137 kB | 76 kB |
| The longest matching prefix wins | Blob keys inserted since the last compaction | 3 rounds | 2 |
| No section for a constraint check | Insertion of four rows, UUIDs | 2,936 kB of sections | 1,307 kB |

The five held-out files went from at most 4, 4, 6, 8 and 22 rounds to 2 in every class. The five
applications of `tools/workload`, whose names the old rules fit, keep their rounds at 100 MB, and their
join indexes grow by 2 to 21%.

## Costs

| File | Join index before | After |
|---|---|---|
| Reference, 200 MB | 2.27% | 2.41% |
| UUID keys, 1.7 GB | 3.35% | 4.00% |
| Random rowids | 4.55% | 10.4% |
| Titles as keys | 6.51% | 10.7% |

Import takes the same CPU time on the reference, 5% more with UUIDs and 16% more with random rowids
(single runs, with other changes to the layout). Random integers are stored whole, and every section of a
table repeats its rowids. Storing their leading bytes only, and the rowids once, was not built.

## Wrong guesses

- A lookup proves nothing for consecutive integers, because every small number is a rowid. They keep
  a test of their range.
- A join with a `LIMIT` ended one row early. The prefixes of keys of variable size seemed too short and
  got a margin of half their length, which did not help that case. The margin stayed, with no gain
  measured for it alone. The case occurs only with SQLite 3.40, which compiles the lookup as a loop, so
  two keys that match one prefix probably both fill the `LIMIT`. Not counting a second, different key
  did not help either, and was removed. One class on one file still takes 3 rounds with that release.
- The choice between a section and its whole tree assumed a compression ratio of 0.4. With measured
  sizes, the table in its test was no smaller than the section.

## Not built

- Keys in JSON arrays, in JSONB and in UTF-16 JSON, and keys that pass through a function such as
  `lower`. Each such hop fetches its whole tree or takes a round.
- A join on random keys needs whole sections: 3 to 9 MB at 1.7 GB, and 22 MB for a cascade of deletions.
