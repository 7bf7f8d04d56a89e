# Which sections a join index has

## Problem

In the prefetch simulation, a join index with only index keys left p99 at 330 ms, because the feed
join still had unknown seeks. Adding foreign-key columns and fetching by section gave 283 ms. An
index for large trees only failed too: one missing hop blocks all later ones. But many applications
declare no foreign keys, and a tenant's first query can come before any plan was observed. Against
that, an idle tenant may store 0.45 times its file, of which frames take about 0.41.

## Options

| Option | Result |
|---|---|
| Index keys and declared foreign keys (simulation) | 1.0 to 1.6% of the file; no help without declarations |
| Also inferred, filter and further key columns, by priority within 2.5% | 2.45% at 2 GB. Chosen. |
| The same 2.5% for an embedded index | Every wake would download it, and it would make 30 MB tenants external. Embedded indexes get 1.3%. |
| 2.5% as a limit on essential sections too | A 112 MB test schema with text UUID keys and no declarations needs about 3%, so it would lose join hops. Essential sections may take 8%. |

## Details

- **Choose first, then build.** Sizes are estimated by running the real encoder on about 1,000
  sampled rows, so a column that does not fit is never encoded. The 2 GB index came to 2.45% against
  a budget of 2.5%.
- **Further key columns.** In `(contact_id, created_at)`, the second column costs more than the first
  with its rowid (4.9 against 3.9 MB) and separates about 4 rows. It is essential only where the
  leading columns leave groups of 16 rows or more, as in `(owner_id, updated_at)`.
- **Foreign keys to a resident table** name no leaf. Leaving out `notes.author_id` keeps about 8 bits
  a row out of round 1.
- **Text foreign keys** keep the prefix that separates 99% of neighboring parent keys, plus one
  character. The length is measured on the unique indexes with keys of the same size, since random
  and time-ordered ids need very different lengths. A random UUID takes 3.8 bytes in place of 16.
- **Repeated text keys stay whole**, so that equality can be decided and the next key column
  compared. For foreign-key indexes this was the largest cost: the index of comments by issue UUID in
  the 2 GB tracker workload took 8.4 MB. Join keys now stay whole only from 16 repeats, since their
  prefix already identifies the parent, and that section takes 4.4 MB.
- **Prefixes depend on one leaf only.** A rebuild can then copy an unchanged leaf from the old section
  and still produce the bytes of a full build. After 2,300 commits on the 600 MB template, it made
  3,860 page reads for 147,025 pages, took 91 ms and stored 6.3 MB.
- **1,000 tables** (82 MB, an index on each) build in 0.1 s. Small sections fill the 384 KiB that stay
  embedded, 124 are external, and parsing the directory takes 0.1 ms.

## Sizes and times

These figures are of release 0.1.0. The index of the 2 GB reference template is 2.5% of its file.
Round 1 reads this much of it:

| Query class | Objects | MB |
|---|---|---|
| `point_email`, `range_time` | 1 | 0.5 |
| `range_name`, `range_notes` | 1 | 1.0 |
| `join5_feed` | 4 | 2.4 |
| `join5_company` | 6 | 4.5 |

A reference write transaction (insert a note, update a deal) has a patch of 143 to 157 bytes, computed
in 64 µs at the median. 2,000 of them compose to 77 to 108 bytes each. With that composed patch and
300 log patches, decoding for the feed join takes 0.6 ms at 30 MB and 1.1 ms at 600 MB.
