# Encoding of join index sections

## Problem

The sections that a statement needs arrive in round 1, where a megabyte costs about a millisecond,
and are decoded on the critical path, which has 10 ms of CPU in all. The feed join of a 2 GB tenant
needs 4 sections with 4.9 million rows, and looks at about 200 of them, half at random positions.

The prefetch simulation sized whole-column byte planes under zstd level 9: 7,897 kB for that join
and 4,168 kB for the company join. That form has no random access, and nothing decoded it.

## Options

All rows use the 2 GB template. Decoding is one feed query through a new reader, median of 50. Each
row differs from the chosen one in one setting.

| Encoding | Feed kB | Company kB | Decoding ms | Build CPU s |
|---|---|---|---|---|
| Whole-column byte planes (simulation) | 7,897 | 4,168 | not decodable in parts | |
| **Magnitude symbols and raw low bits, 1,024 rows a chunk** | **7,668** | **4,024** | **0.75** | **3.1** |
| Without packing small symbols | 7,879 | 4,155 | 0.77 | 3.5 |
| 256 rows a chunk | 8,327 | 4,460 | 0.82 | 3.8 |
| 4,096 rows a chunk | 7,509 | 3,904 | 1.18 | 2.9 |
| zstd level 9 in place of 1 | 7,762 | 4,049 | 0.79 | 3.9 |

- Small chunks were expected to decode faster. They did not: the chunk table of each section is
  decoded whole, and it grows by as much as the chunks shrink.
- A higher zstd level made sections larger. Symbols are close to independent, so extra matches cost
  more than the Huffman codes that they replace.
- For the same reason, zstd spent 3.1 bits a row on a column of 4 equally likely strings. Packing
  symbols to 1, 2 or 4 bits first brought that to 2.4, and a foreign key that is 40% NULL from
  2,316 to 2,103 kB.
- Frame-of-reference bit packing needs no decoding, but spends the full width on every value: 19 bits
  for a contact id against the 17.9 measured here, and it has no cheap form for NULLs, sorted keys or
  the rowids of equal keys. It was not built.
- An entropy coder of our own was not built. Its table would cost about what it gains at 1,024 rows.

## Choice

Chunks of 1,024 rows. They are 3% smaller than the simulation's form while including the chunk
tables and leaf maps. What remains is mostly the entropy of random foreign keys (3.4 MB for 1.5
million contact ids), so a large further gain needs fetching part of a section, not better coding.

Each section repeats its own addressing (rowids, or the leaf map), so one section is enough to use
it. For consecutive rowids that is 2.3 kB at 2 GB. Table sections have no leaf map: the interior
pages already bound each leaf's rowids.
