# Interior levels with wide rows

**Decision.** An interior page that is not embedded shares one frame with its subtree. An embedded one
leaves its long values in one frame, unless a column follows them. Frames can therefore differ in
size: a large one takes several entries of the frame table.

## Problem

The interior pages of an index or a `WITHOUT ROWID` table hold whole rows. With rows of 800 bytes
they are a quarter of the file. The lowest level then exceeded the limit on embedded pages, so a
lookup took three rounds. With longer rows the pages fit, but their overflow pages were up to 90% of
the boot segment, which every wake downloads.

## Measurements

`coldpage explain` of one lookup in a file of about 180 MB with random text keys:

| Tree | Rounds before | After | Boot segment before, MB | After |
|---|---|---|---|---|
| `WITHOUT ROWID`, values of 800 bytes | 3 | 2 | 4.0 | 3.9 |
| 1,500 bytes | 2 | 2 | 4.5 | 1.7 |
| 6,000 bytes | 2 | 2 | 8.5 | 1.0 |

A level is large exactly when the fanout is small, and then a subtree is small too. So the subtree
frame needs no change in the planner. It also lets such trees stop embedding at 32 MiB instead of
128 MiB, which was about 50 MB in round 1.

Leaving out all overflow pages failed for an index with keys of 1,200 bytes: its boot segment fell
from 3.0 to 1.5 MB, but a range of 30 entries took a third round. The rowid is the last column of an
entry, and the join index has no rows of interior pages. Hence the exception.

Raising the positions for each frame to those of the largest frame was rejected without a
measurement. Ordinary frames would leave gaps between their positions, which turns every run of the
page map into literals.

## Many small tables

A four-table join among 600 tables of 20 or 200 rows, each with an index, already took two rounds,
with or without declared keys. The budget for tiny trees is unchanged.

## Limits

- A join that continues through a level that is not embedded takes one more round for that hop.
- A leaf that a commit changes leaves its subtree's frame. Unless its parent changes too, reading it
  takes a third round until a compaction rewrites the parent's group.
- The overflow pages of a subtree above 128 pages or 512 KiB are in other frames.
