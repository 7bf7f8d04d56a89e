# The rounds of a cold row feed

## Problem

A feed on a node without the pages took [39 s for 4.5 MB](bugs/row-feed-waited-for-each-leaf.md). It should take at most about twice the
download of what it reads, which is both versions of the changed pages. An export of one version of these databases takes 0.3 to 0.6 s.
The times of 15 kinds of change, and the store's request log for the slow ones, showed further chains of dependent reads.

## Changes

Each run has a new node on two CPUs of a machine with a load of 30 to 60 on 32, and the reference store. The builds alternate, and
a run ends after 10 s. All complete replies of a case had the same checksum. Each row compares builds that differ in no other change
that affects its case.

| Change | Case | Before, s | After, s |
|---|---|---|---|
| A changed page's depth gives its type, so a tree takes one round for each interior level | An update in place of 10,000 rows, 4.5 MB | No byte in 10, three times | 0.79, 0.97, 0.82 |
| Five misses within 8 MiB of the stored order fetch that region, and a miss beyond its end fetches the next | 200 tables of ten 10 KB rows, 21 MB | A third in 10, three times | 1.28, 1.27, 1.33 |
| | 100 commits of one such row, 41 MB | 7.84, 7.68, 7.73 | 1.49, 1.61, 1.50 |
| Up to 16 logs share the round for their segments, and the pages of large commits are requested up to 16 MiB ahead | 40 commits of 700 KB | 9.22, 9.62, 9.47 | 1.47, 1.42, 1.58 |
| Those logs share the round for the earlier images of their pages | 40 commits of 200 KB | 2.49, 2.37, 2.56 | 1.13, 1.26, 1.23 |
| `coldpage verify` reads the frames under a log in ranges of 256 KiB | The 200 tables | 4.18, 4.39, 4.24 | 1.44, 1.27, 1.36 |
| All | Not tuned to: 150 mixed commits on 90 indexed tables, 51 MB | 5.11, 4.91, 4.97 | 2.71, 2.47, 2.56 |

With all changes, the first case takes 0.55 to 0.59 s. With `--memory-limit 256MiB` and a disk cache of 64 MiB, an update of every leaf of
228 MB took 9.1 s with a peak of 152 MiB, and the export of one version took 4.8 s.

## Other options

| Option | Result |
|---|---|
| Read the changed subtrees' roots in batches | Not built. It reads each leaf once more, and each changed interior page still needs a round for its first leaf |
| Read ahead at every miss | Not built. Isolated misses in a large database would fetch megabytes each |
| Regions of 4 MiB on each side, each with its own five misses | Built first: 2.5 s for the 200 tables, and 2.9 to 3.4 s for the 100 commits |
| Only the read-ahead, for large commits too | 8.5 s. Each commit has its own object, so no region has five misses |

## Costs

A feed can fetch pages that it does not need: the 100 commits fetch 23 MB for 2 MB of lines, and the node's peak memory rises from 37 to
98 MiB, in its page cache. A request holds up to 2 MiB of logs and 32 snapshots of one replay chain, which its account does not count.

## Other readers

Single runs. A dump, an export, and the first download of either replica take 0.3 to 1.3 s for 21 to 51 MB, so they were not changed.

## Open

- Most cases take two to three times an export, and read twice its bytes. An update in place of 200 small tables takes 2.6 s against 0.5 s.
- A libSQL replica caught up slowly through archived logs. See [its fix](bugs/replica-sync-never-ends.md).
