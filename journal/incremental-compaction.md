# Incremental compaction

## Problem

A compaction downloaded the whole join index, and wrote every part of the boot segment and every section of a changed tree. The reference
application at 10 GB has a boot segment of 8.1 MB, of which one table's part is 4.5 MB, and 330 MB of sections. One changed row cost a download of 232 to 286 MB.

Under 64 writers, no compaction of that database ended within 120 s. Stack samples showed the join index builder reading the overflow chains of base
groups, one round after another. The likely cause is that all sections were requested at once, each with a timeout of 3 s, and that one failure discarded the whole previous index.

## Options

| Option | Result |
|---|---|
| Keep only the parts and sections of unchanged tables | Not enough. One row of the largest table still moves over 80 MB of sections twice, and its part of 4.5 MB is stored twice |
| Only merge the delta objects while the overlay is small | Rejected. It reads no part, but overlays would stay near their limit, and `coldpage compact` would neither repair hints nor add observed columns |
| Split a large table's part by page ranges | Rejected. Round 1 would need their number, and random writes touch all of them |
| Store a tree's patch in its part, up to 1/64 of its sections | Rejected. A join index reader sorts all patched leaves, which would be hundreds of thousands |
| **Keep a part under the head, and sections under a patch in the overlay** | Chosen |

Neither half changes an encoding. A lookup always tried the head before the parts, and an overlay could always have a patch but no page.

## Design

- The compaction plans the whole boot segment as before, and compares each large part's new entries with the old part. The pages that differ, and
  those that have left the part, go into the head. So the result is right by construction, whatever moved the pages: a rename, auto-vacuum or the
  collection of a group's garbage. If they are too many, or one has become a hole, the part is written again.
- A segment with large parts has an object without frames. The frames of a shared object would count as garbage after they had moved, and could make another compaction due.
- Kept trees are chosen by section bytes for each patch byte. A leaf without a summary makes its tree ineligible.
- Sections are downloaded when the builder needs them, in rounds of 16 MiB with three attempts. One listing replaces the download as the check
  of the others, and damage costs one tree instead of the whole index.
- A renamed tree is recognized by its root page and the checksum of its leaves. Its sections are encoded again from the old ones.

## Results

A new process compacts the reference application at 10 GB after one changed row. The store counted the bytes.

| Change | Downloaded | Uploaded |
|---|---|---|
| Release 0.3.0 | 232 to 286 MB | |
| Sections on demand and kept parts, a row of a small table | 8.3 MB | 4.3 MB at the first compaction, and then 0.17 MB |
| With kept sections and the margin below, a row of one of the three largest tables | 8.3 MB | 0.17 to 0.18 MB |

The first compaction after an import changed the directory of an unchanged table, whose sections were now ranked by their real sizes instead of the estimates.
The budget now has a margin of a quarter while no tree is planned again. Copying the encoded form of unchanged embedded pages took the CPU time from 3.8 to 2.5 s.

With 64 writers for 300 s, on a machine with a load average of 55 to 70 on 32 cores, 13 compactions ran beside 55,815 commits. The longest pause was 0.49 s, p50 337 ms and p99 588 ms.
A commit takes up to three requests of 40 to 150 ms in sequence: its pages, the manifest write in flight, and its own. Each uploaded 68 kB and downloaded 34 kB.

## Failures

Sizes alone did not tell outdated sections from current ones. An `UPDATE` of a foreign key in a tenth of the rows left 15 or all 16 objects of its
section at their sizes, since the values are bit-packed. After a restore, or a fork of the earlier version, `coldpage compact` could then keep the later
version's sections. A join downloads 7.2 MB with those, instead of 1.5 MB. Both commands have the two directories, so they now delete the sections that differ.
The cost is that a second restore, which undoes the first, also needs a compaction. Modification times were rejected: a fork copies sections and objects
concurrently. `tests/cli/test_section_repair.py` has both cases.

## Limits

- A process without the parts still downloads all of them, and the CPU time follows the page count.
- Sustained random writes exceed the 128 KiB of kept patches, and then rewrite most sections of their tables.

## Other costs at 10 GB

One run each, in a command with default options, on 4 CPUs.

| Command | Seconds | Peak memory |
|---|---|---|
| `import` | 115 | 0.8 GB |
| `fork` | 3 | 0.07 GB |
| `export` | 16 | 1.4 GB |
| `backup` to a directory | 12 | 0.6 GB |
| `CREATE INDEX` on the table with the most rows, with its compaction | 18 | 0.7 GB |
| `VACUUM`, with its compaction, in an embedded store | 237 | 1.1 GB |

On a node, `VACUUM` of 1.27 GB had a peak of 2.94 times that in temporary files, and of 192 MiB of memory with its compaction under a limit of 256 MiB. The default
`--temporary-limit` of 16 GiB therefore refused databases above 5.7 GB, and is now 32 GiB. The node's budget for all temporary files still protects its disk.

Cold first queries on only such tenants, over TLS on 2 nodes that shared those CPUs with the store, had a p99 of 565 ms (150 wakes), and 426 ms without
hydration (120 wakes). Lookups and ranges then take at most 292 ms. A five-table join downloads 44 to 58 MB in 155 to 262 requests, and takes about 65 ms of CPU time at p99.
