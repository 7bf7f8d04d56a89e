# Flush and compaction

## Problem

Every manifest repeats the log, every flush repeats the overlay (in its object and in the boot hint),
and every compaction repeats the boot segment and the changed join index sections. Folding a layer
more often shrinks its own cost and raises that of the next. The budget is 1.2 PUTs and 64 kB for each
commit at 5 MB and at 2 GB, and the overlay has to stay small enough for round 1.

## Measurements

Reference write transactions against a store in memory, with hints. A manifest is counted as its
`Content` plus 300 bytes, so its history and retained versions come on top.

| Template, commits | PUTs | kB a commit | Manifest | Flush | Compaction | Largest overlay | Stored / fresh import, after a compaction |
|---|---|---|---|---|---|---|---|
| 5 MB, 10,000 | 1.063 | 30.2 | 18.5 | 10.5 | 1.2 | 71 kB | 1.06 |
| 200 MB, 10,000 | 1.077 | 41.1 | 18.7 | 19.0 | 3.4 | 119 kB | 1.03 |
| 2 GB, 10,000 | 1.082 | 54.9 | 20.8 | 17.2 | 16.9 | 169 kB | 1.05 |
| 30 MB, 100,000 | 1.081 | 36.2 | 18.7 | 14.2 | 3.2 | 94 kB | 1.14 |
| 2 GB, 100,000, patches not compressed | 1.085 | 63.9 | 21.0 | 20.7 | 22.2 | 259 kB | 1.08 |

Each change alone:

| Change | Before | After |
|---|---|---|
| Columnar interior pages and 8 KiB frames, 2 GB | 60.6 kB | 57.8 kB |
| Compressing the overlay's join index patch, 2 GB | 57.8 kB, overlay 250 kB | 54.9 kB, overlay 169 kB |
| Flush at 16 KiB in place of 32, 5 MB | 31.6 kB, 1.063 PUTs | 31.0 kB, 1.123 PUTs |
| Flush at 64 KiB in place of 32, 5 MB | 31.6 kB, 1.063 PUTs | 42.5 kB, 1.032 PUTs |

Decompressing a patch of 180 kB takes 0.3 ms, and the 75 kB that it saves take 0.8 ms to transfer.

## Through a node

`coldpage-bench commits DIR --commits 10000 --warm`, reference profile, where the trace of `DIR` has
20,000 reference writes for each template. Everything that the node sent is counted.

| Template | p50 ms | p99 ms | PUTs a commit | kB a commit |
|---|---|---|---|---|
| 5 MB | 99.7 | 154.3 | 1.10 | 38.3 |
| 2 GB | 99.6 | 155.3 | 1.11 | 59.3 |

Before a compaction put its output into the cache, 15% of the commits at 2 GB fetched a page first,
and p99 was 234 ms. A cold first write takes 364 ms at p99 (1,000 wakes, three rounds with the commit).

`coldpage-bench replay DIR --wakes 1000 --speed 4 --age-commits N`, one run each, with every answer
correct. The load average was 50 to 90 on 32 cores, and only 3 to 14 wakes were of 2 GB.

| Commits | p99 ms | Most rounds | Requests | MB a wake |
|---|---|---|---|---|
| 1 | 266 | 2 | 17.0 | 1.04 |
| 100 | 265 | 2 | 18.3 | 1.08 |
| 10,000 | 265 | 2 | 19.8 | 1.20 |
| 10,000, then a crash | 270 | 2 | 19.5 | 1.21 |
| 100,000, then a crash: 200 MB | 297 | 2 | 31.8 | 2.14 |
| The same, 2 GB | 330 | 2 | 38.6 | 6.41 |
| The same, 5 MB | 388 | 3 | 24.1 | 4.73 |

The last two rows miss 300 ms. By query class only the company join does (440 ms, 16.6 MB a wake). The
5 MB tenant has by then all those notes on the same few deals, so that join probably reads far more
rows. [partial-knowledge.md](partial-knowledge.md#aged-tenants) confirms that.

## Choices

- Flush at 32 KiB. Half of that saves almost no bytes and doubles the extra PUTs.
- The overlay is cumulative, so a cold start needs two segments however many flushes there were.
  Its embedded pages are diffs against the boot segment: 50 changed pages take 7 kB.
- The overlay's size was expected to trigger most compactions. At 2 GB it is the limit of 64 delta
  objects, about every 1,700 commits. Raising it would trade compaction bytes for flush bytes about
  one for one.
- A compaction rewrites groups in order of garbage for each live byte, until garbage is 12% of the
  live bytes. Another 10% of delta objects makes an idle database compact, which keeps the total
  below 1.3 times a fresh import.
- A group below a quarter of the target size joins the output unless it is larger than that output.
  After 100,000 commits and 59 compactions, the 2 GB database had 71 objects in place of 61.

## Flushes during a compaction

One rewrite used to run at a time, so commits waited once the log had reached 4 MiB. After a transaction of 500 MB in a database
of 1 GB, 32 writers of 8 kB rows paused for 13.4 to 13.9 s.

| Option | Result |
|---|---|
| A larger log during a compaction | Rejected. Every manifest write repeats the log |
| Uploading the log as segments, which stay valid across a rebase | Rejected. Each costs a cold query one request, and its diffs need their base pages |
| Keeping the later records in memory, and flushing them onto the new boot segment | Rejected. Memory grows with the compaction's duration, every page is uploaded twice, and a flush can have dropped a large commit's objects |
| **Ordinary flushes, and one more at the end, onto the new boot segment** | Chosen |

The compaction needs only the numbers of the pages that changed after its source, the lowest page count, and the join index patches.
Its last flush refers to the frames that the others uploaded, and encodes again the embedded pages that were diffs against the old
boot segment. The format is unchanged, and the archive sees a flush. The same run then has a longest pause of 0.16 s.

The flushes also keep the source's objects. Otherwise cleanup could delete one, 15 minutes after a flush replaced its last page, while the
compaction still reads it.

## Limits

- A compaction uploads each changed join index section whole. Those are most of its 34 MB at 2 GB.
  [incremental-compaction.md](incremental-compaction.md) avoids that for a tree with few changes.
