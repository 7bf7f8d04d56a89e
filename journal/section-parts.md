# Sections in parts

## Decision

A section above 1.25 MiB is stored as 4, 8 or 16 objects, with no second copy. The leading bits of a
key select its part, and the fleet learns which value of a statement is that key. The sections of the
2 GB feed join fell from 7.7 MB in 9 requests to 2.4 MB in 4.

## Problem

Over TLS every duplicate is drained, at about 2 ms of node CPU a megabyte, so a byte of round 1 is paid
three times. The 2 GB feed join read 7.7 MB of sections to look at 200 rows. With the boot segment
(1.6 MB) and round 2 (64 ranges, 3.3 MB), that was 225 requests and 38.8 MB with duplicates.

A simulation of latencies alone (three copies, 90 MB/s, 5 ms of CPU) shows how little round 1 can gain.
The rest of the measured tail is CPU time and handshakes, which follow the bytes.

| Requests in round 1 | In round 2 | p50 ms | p99 ms |
|---|---|---|---|
| 12, about as before | 64 | 252 | 291 |
| **6** | 64 | 239 | 284 |
| 6 | 45, with two copies | 249 | 292 |
| 4 | 64 | 232 | 281 |
| 1, with no transfer time | 64 | 196 | 262 |

## Options

Only the last was built. The other figures are estimates.

| Option | Feed sections | Why not |
|---|---|---|
| Store the target's frame in place of its key, and sample the index keys | 5.7 MB | The contact id leads to a further hop, so it must stay exact |
| Store only 64 kB extents | 2.4 MB | Round 2 grows to 8 MB |
| Read the last half of each section | 4.2 MB | 6% of feeds start earlier and take three rounds |
| Byte ranges of one object | 2 to 3 MB | An offset needs the tenant's exact section size or key range, or 44% of padding |
| A second copy in 16 slices, each with the index and its table's columns | 1.1 MB | Adds 1.5% of the file, which exceeds the stored ratio of 0.45, and 5 to 8 kB a commit |
| **Parts in place of the section** | 2.4 MB | A read of the whole section takes up to twice the requests |

## Details

- A hash of the whole key would balance the parts best, but it separates neighboring rows and cannot
  serve a range. Buckets of leading bits, assigned round-robin, need only a bit count, which reveals no key.
- The first version accepted only balanced layouts with 20% of duplicated chunks. Small test sections
  with hexadecimal or skewed keys stayed whole. Now the most even layout is taken if it halves the
  bytes, with up to 25%. At 2 GB the parts add 2 to 18% to their sections.
- Whether one part suffices is decided from the bytecode. Comparing the chunks that a plan touched with
  each value's part was rejected, because one in four would match by chance.

## Result

Sections requested by `coldpage explain` on the 2 GB template, with this change alone:

| Class | Before, MB | After, MB |
|---|---|---|
| `join5_feed` | 7.7 | 2.4 to 2.5 |
| `range_notes` | 3.9 | 1.0 |
| `range_time` | 2.1 | 0.5 |
| `point_email` | 1.6 | 0.5 |
| `range_name` | 1.0 | 1.0 |
| `join5_company` | 4.0 | 4.5 |

The company join got worse: its largest section is a third hop, so it needs all four parts.

350 wakes of 2 GB tenants over TLS, seed 1, 2 nodes and the rig on one 8-core machine, `--speed 0.4`.
The later build also merges ranges and hedges by cost, so the latency gain of parts alone is not known.

| Build | p99 ms | Feed p50 ms | Feed maximum ms | Feed requests | Feed MB with duplicates | Node CPU ms a wake |
|---|---|---|---|---|---|---|
| Before | 363 | 256 | 462 | 219 | 38.1 | 114 |
| After | 295 | 266 | 296 | 123 | 16.2 | 89 |
| After, second run | 320 | 266 | 416 | 131 | 16.2 | 89 |

These are too few runs to show a p99 of 290 ms, and the median of the feed is 10 ms worse.
What remains in round 1 of the feed is the boot segment (1.5 MB) and the second hop's section (0.7 MB).
Parts of the boot segment for each tree, and stripes below 1 MiB, were not tried.

## Part counts by cost

Format 4 splits a section from 64 KiB, so every section of a 2 GB database had 16 parts. A section with rowid keys is read whole by each statement that reaches its table
through an index or a join. And the 16 parts of one index could not have finer buckets within the limit on copied rows, so 10 of them were empty.

The writer now tries each count, and minimizes the size of the largest part plus a price for each part: 64 KiB with rowid keys, and 2 KiB otherwise. Round 1 of
the feed join fell from 25 to 13 requests, and that of the company join from 39 to 27, with the same bytes. A second, whole copy of each section would have left 10 and 12,
and was rejected for its stored bytes, an estimated 1 to 2% of the file.

At 10 GB, the sections of one table filled the builder's batch of 64 MiB, so its index on the time of insertion was in the next batch, and the table got rowid keys.
The feed join then read 41 MB of its sections instead of 2. Such a table now shares its batch with its smallest indexes.
