# Overflow pages and the order of trees

**Decision.** A table's overflow pages follow all its leaves. Indexes and shadow tables keep them
beside the leaf, because their rows are always read whole. Trees of up to 2 MiB lie beside the other
small trees of their table. Ordinary frames stay at 8 KiB, without a dictionary.

## Problem

Each leaf was stored with its overflow pages. A scan that skipped the long values still fetched them,
as halves of frames and as gaps between merged ranges: 85 MB for the titles of 8,000 documents of
20 kB, whose leaves take 9 MB.

## Candidates

Each layout was built with real frames, and the pages that SQLite reads for each first query were
merged into ranges, with gaps of up to 256 KiB and ranges of up to 1 MiB. The cells are mean kB /
requests of round 2, with exact prediction and without duplicates.

| Workload | Beside the leaf | **After the leaves** | Only chains of 2 or more pages | Only if no column follows the long value |
|---|---|---|---|---|
| Notes application, 227 MB, interactive | 7,311 / 21.9 | 5,718 / 20.2 | 6,262 / 22.0 | 7,349 / 21.9 |
| The same, heavy | 32,634 / 34.0 | 26,097 / 42.5 | 28,545 / 37.5 | 32,634 / 34.0 |
| The same, 24 MB | 1,434 / 3.4 | 1,166 / 3.8 | 1,299 / 3.3 | 1,378 / 3.8 |
| CRM application, 231 MB, interactive | 2,216 / 3.1 | 2,132 / 3.2 | 2,182 / 3.2 | 2,216 / 3.1 |
| The same, heavy | 18,988 / 21.4 | 18,117 / 20.9 | 18,683 / 21.4 | 18,988 / 21.4 |
| Reference, 30 MB | 423 / 3.22 | 425 / 3.14 | 426 / 3.16 | 425 / 3.14 |
| Reference, 200 MB | 889 / 7.83 | 888 / 7.82 | 889 / 7.81 | 888 / 7.82 |
| `wiki`, 200 MB | 376 / 8.6 | 434 / 7.5 | 351 / 8.4 | 434 / 7.5 |
| `tracker`, 200 MB | 679 / 7.4 | 688 / 7.0 | 681 / 7.3 | 688 / 7.0 |

Two guesses were wrong, so there is no choice from a table's data:

- Separation was expected to cost requests on average. The `wiki` lookup of a body does go from 1.0
  to 1.4, but denser leaves merge more often: its five-table join goes from 32.6 to 21.7.
- A column after the long value was expected to make scans read the chain. The notes application
  filters on such columns, but their values are mostly 0 or 1, which the record header holds.

Separating every tree took the `wiki` search from 19.4 to 22.1 requests, hence the exception for
shadow tables. Its gain was not measured alone. The page map at 2 GB grows from 234 to 258 kB.

In the product, the scan of titles now fetches 9.1 MB in 20 requests instead of 85 MB in 91, and the
lookup of a body sends 11 requests instead of 8, duplicates included.

## Order of trees

Mean requests, measured in the same way with separated overflow pages:

| Order | CRM application, 24 MB | Reference, 30 MB | Reference, 200 MB | `chat` | `wiki` |
|---|---|---|---|---|---|
| Indexes, then tables | 1.22 | 3.14 | 7.82 | 7.62 | 7.54 |
| By size | 1.18 | 3.15 | 7.62 | 6.94 | 7.56 |
| Every table with its indexes | 0.88 | 2.84 | 7.67 | 6.37 | 7.62 |
| That for trees of up to 256 KiB | 1.19 | 2.78 | 7.82 | 6.45 | 7.41 |
| **That for trees of up to 2 MiB** | 0.88 | 2.85 | 7.70 | 6.32 | 7.61 |

The last row gains as much as the third, and still keeps large indexes, which age fast, out of the
groups of large tables. The merged gaps add up to 100 kB a query.

## Frames and dictionaries

Stored bytes for each byte of 16 MB of table leaves, with zstd 1.5.4 at level 4. A dictionary is
trained on 1 MB of its tree, in 16 to 50 ms.

| Frame, dictionary | CRM emails | Notes | Reference notes | Hexadecimal words |
|---|---|---|---|---|
| **8 KiB, none** | 0.420 | 0.410 | 0.389 | 0.516 |
| 32 KiB, none | 0.401 | 0.391 | 0.373 | 0.506 |
| 4 KiB, 16 KiB | 0.402 | 0.394 | 0.369 | 0.510 |
| 8 KiB, 16 KiB | 0.399 | 0.389 | 0.364 | 0.502 |
| 8 KiB, 64 KiB | 0.382 | 0.369 | 0.349 | 0.466 |

A dictionary saves 3 to 10%, or at most 3 ms of a 30 MB scan, and would add its own size for each
large tree to every wake. It was expected to decode faster, since its entropy tables are reused. On a
busy machine it decoded at 270 to 540 MB/s, against 330 to 410 without: no clear gain. All this text
is synthetic, and natural language may gain more.

Frames that end with each overflow chain saved 0.5% of the stored bytes and no requests. Only tables
with very long values get larger overflow frames, since those cost their lookups little.

## Lookups

`FindFrame` adds up the packed lengths before a frame in its extent. Summing four at a time, and
bounding the search for the extent, took a random lookup at 2 GB from 313 to 168 ns and a sequential
one from 187 to 137 ns (thread CPU time, best of 7, on a busy machine). One pass over 50,000 pages
takes 7 ms, and lookups are about 1% of a scan's profile. `EstimateStoredBytes` samples 32 pages, so
the planner needs no such pass to compare plans.
