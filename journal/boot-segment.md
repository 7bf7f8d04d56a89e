# Boot segment encoding

## Problem

Round 1 delivers the boot segment, and its size and decode time are on the critical path of every
cold query. At 2 GB it maps 488,000 pages and embeds 1,320. A preliminary study needed 15 to 24 ms to
decode all of it. The budget is about 1 ms, and a node cannot keep expanded maps for 5,000 databases.

## Page map and frame table

| Option, at 2 GB | kB | Cost before the first lookup |
|---|---|---|
| 4 bytes a page, zstd (study) | 1,368 | Not measured |
| Run lengths, zstd (study) | 717 | Not measured. Trees interleave, so a run averages 2 pages |
| Varint differences, zstd (study) | 230 | 1.0 to 1.6 ms |
| Derived from the child order of interior pages (study) | 44 | 3.9 to 7.4 ms, and all interior pages |
| **Rank bitmaps in blocks of 256 pages** | 234 | Only the block directory |

Splitting the zstd map into chunks was rejected without a measurement: 200 scattered leaves touch
nearly every chunk. The rank bitmaps match its size because an appended tree is one run of positions
in each block, whatever lies between its pages. Sorting each leaf with its overflow pages by page
number keeps those runs unbroken.

The frame table packs lengths in extents of 64: 347 kB for 244,000 frames. Checksums in the table
would make it 3 to 7 times larger (study), so each sits in its frame. A random `FindFrame` takes 190
to 240 ns, with no lock and no allocation.

## Interior pages

Pages are encoded one by one. The study's chunks of 16 pages were smaller (752 kB), but cost 0.15 ms
each, and a query of 200 leaves reads 134 interior pages from most of the 82 chunks.

| At 2 GB | zstd 3 | Columnar |
|---|---|---|
| 1,027 table interior pages | 2,939 kB, 6.9 µs a page | 509 kB, 5.5 µs |
| 283 index interior pages | 667 kB, 7.3 µs | 414 kB, 8.1 µs |
| Boot segment with 16 KiB frames | 4,104 kB | 1,419 kB |

Columns use bit packing with outliers in place of an entropy coder, whose tables would cost more to
build than a page costs to decode. The encoder decodes its own output and falls back to zstd, so an
unusual page costs bytes only.

## Result

| Template | Boot segment | Of which join index | Checksum and parse | Interior pages and lookups of 200 leaves |
|---|---|---|---|---|
| 5 MB | 115 kB | 68 kB | 0.02 ms | 0.14 ms |
| 30 MB | 415 kB | 392 kB | 0.04 ms | 0.33 ms |
| 2 GB | 1,581 kB | 63 kB | 0.2 ms | 1.0 to 1.3 ms |

The goal of 1.2 MB at 2 GB is missed. Moving from 16 to 8 KiB frames added 162 kB, and saves 4 kB for
each scattered leaf.

## Stale pointers and unary codes

A table's interior page took 10 bits a cell, although its children and rowids have 5 bits of entropy.
A split leaves about 55 stale cell pointers in the page, which zstd stored at full size. They are now
an integer column, and any column can have its high bits in unary.

| At 2 GB | Before | After |
|---|---|---|
| Table interior pages | 513 kB | 364 kB |
| Index interior pages | 415 kB | 406 kB |
| Decoding one embedded page, on a busy machine | 7.5 µs | 6.5 µs |
| Boot segment, with [separated overflow pages](overflow-layout.md) | 1,601 kB | 1,444 kB |

The two were built together. Counting bytes beforehand put the stale pointers at about 100 kB of the
gain. Padding frames to multiples of 32 bytes would take an estimated 150 kB off the frame table, but
add 4 MB to the objects; it was not built. The rest is mostly random: frame lengths, and the page
numbers and rowids of indexes with random keys.

## Classification

Following overflow chains during the tree walk would cost a compaction one round trip for each page.
Instead one pass in storage order records each page's kind and overflow links, and the walk then reads
only interior pages. A page can be placed once, and whatever is left goes last, so a malformed tree
changes only the order.
