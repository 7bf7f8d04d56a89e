# Frame size and compression level

## Problem

A frame is the unit of transfer and decompression. Small frames make a scattered query cheap, and
large frames compress better and shrink the frame table. Two preliminary studies disagreed: one chose
4 KiB for bytes per query, the other 64 KiB for metadata size. The limits are stored bytes of at most
0.45 times the file, hints included, and an import of 300 MB/s on 8 cores.

## Measurements

The 2 GB CRM template with 4 KiB pages, zstd 1.5.4, 8 tasks on a shared AMD EPYC machine, into a store
in memory. The query reads 200 random leaves; times are medians of 21 and vary by about 30% with load.

| Frame, level | Stored / file | Import MB/s | Query kB | Query decode ms | Frame table kB |
|---|---|---|---|---|---|
| 4 KiB, 4 | 0.464 | 430 | 424 | 2.3 | 683 |
| 4 KiB, 6 | 0.459 | 332 | 420 | 2.1 | 683 |
| 8 KiB, 1 | 0.452 | 736 | 836 | 3.1 | 347 |
| **8 KiB, 4** | **0.445** | 472 | 807 | 3.4 | 347 |
| 8 KiB, 5 | 0.440 | 367 | 801 | 3.5 | 347 |
| 8 KiB, 6 | 0.436 | 304 | 796 | 3.4 | 348 |
| 16 KiB, 1 | 0.438 | 781 | 1,622 | 5.6 | 185 |
| 16 KiB, 3 (a) | 0.443 | 624 | 1,601 | 6.5 | 186 |
| 32 KiB, 1 (a) | 0.433 | 783 | 3,172 | 9.1 | 96 |
| 64 KiB, 3 (a) | 0.416 | 659 | 6,003 | 17.0 | 51 |

(a) Before the columnar interior pages, which lower the ratio by 0.003.

With 8 KiB at level 4, the 5, 30 and 200 MB templates store 0.438, 0.442 and 0.444.

## Choice

8 KiB at level 4: the smallest frame that meets the storage limit. The first guess, 16 KiB at level 3,
was wrong twice. Level 1 is both smaller and faster than level 3 on these frames, and level 4, where
zstd switches to greedy matching for small inputs, gains enough to halve the frame. Level 5 would
leave no import margin once uploads take time.

With uploads delayed by 95 ms plus 90 MB/s, 8 cores import 2 GB at 284 MB/s on 8 tasks and 378 MB/s
on 12, with 347 MB resident. A 20 GB source (the template repeated, so its join index is that of 2 GB)
ran at 442 MB/s with 447 MB resident. Export ran at 341 to 372 MB/s, and once at 188, on a shared disk
on which `dd conv=fsync` reached 312 MB/s.

[bulk-paths.md](bulk-paths.md) has the rates through the CLI and `coldpage-store`.

Groups are 32 MiB before compression, about 14 MB stored: 61 objects and 2.1 kB of object table at 2 GB.

## Cell pointers

A wake adds about 0.1 MB of learned frames, which took a small tenant above 0.45. The pointer array of
a leaf does not compress, although it mostly follows from the cell sizes. Frames alone, at 30 MB, as
shares of the file:

| Pointers | Reference | `shop` | `chat` |
|---|---|---|---|
| As they are | 0.413 | 0.408 | 0.394 |
| Differences | 0.408 | 0.395 | 0.385 |
| Differences, high and low bytes apart | 0.407 | 0.395 | 0.385 |
| Removed (the bound) | 0.399 | 0.386 | 0.378 |

The distance from the end of the next cell was chosen, since it is zero for appended rows. Whole
imports, hints included:

| Template | Before | After |
|---|---|---|
| Reference, 5 MB / 30 MB / 200 MB / 2 GB | 0.438 / 0.442 / 0.444 / 0.445 | 0.428 / 0.432 / 0.433 / 0.436 |
| `shop`, `chat`, `campus` at 30 MB | 0.444, 0.426, 0.441 | 0.428, 0.414, 0.428 |
| `tracker`, `wiki` at 30 MB | 0.428, 0.446 | 0.424, 0.445 |

In three alternating runs at 600 MB, an import took 10.6 to 11.0 s of CPU before and 9.8 to 11.7 s
after, and an export 1.43 to 1.65 s and 1.61 to 1.70 s. A minimum match of 5 bytes changed sizes by
at most 0.002, and one of 6 made them larger.

## Not built

- LZ4 saves about 10 µs a page but transfers 50% more table bytes (study figure).
- In the study, a 16 KiB dictionary for each role gave 4 KiB frames a better ratio than 16 KiB frames
  without one (2.59 against 2.44 for table leaves). It would halve query bytes again, but it doubles
  the frame table, took 1 to 2 s to train, and ties every frame to a boot segment. A dictionary from
  another tenant made table frames larger.
- File order in place of key order costs only 4 to 6% in size, but a query on 30 MB then touches 35
  frames of 16 KiB in place of 24 (study figure).

## Minimum match

Decompression is 13% of a busy core's cold wakes and 21% of a herd with scans, and most of it executes matches. Level 4 takes matches from 4 bytes.
Cells are the stored ratio and the µs to decode one frame, for 8 KiB in file order. The variants alternated on a loaded Intel machine.

| Minimum match | Reference | `suite-uuid` | `shop` | `chat` |
|---|---|---|---|---|
| 4 | 0.418, 21.3 | 0.427, 16.1 | 0.421, 20.9 | 0.379, 19.2 |
| **5** | 0.416, 18.7 | 0.430, 14.9 | 0.423, 19.0 | 0.378, 17.6 |
| 6 | 0.423, 18.6 | 0.436, 14.2 | 0.432, 18.7 | 0.384, 16.8 |

The benchmark's five reference templates took 254.0 MB in the store instead of 254.2. The format is unchanged. zstd 1.5.7 decoded no faster than 1.5.4.
