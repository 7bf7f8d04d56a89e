# One hot tenant

## Problem

256 clients of one tenant should save 1,000 commits a second. Group commit bounds that at about 1,300,
but transactions run one at a time, so every microsecond and every miss under the writer lock counts.

## Changes

`coldpage-bench hot-tenant DIR --template NAME --commits 15000` (16,000 or 20,000 in rows 2 and 3),
reference writes and profile, from a cold cache. The machine had a load average of 20 to 100 on 32
cores, and equal builds differed by up to 35%, so only large steps are meaningful.

| Change | 30 MB | 2 GB |
|---|---|---|
| Share log records between versions (in process, without HTTP; three alternating runs) | 617 to 625/s before, 947 to 980/s after | |
| Over HTTP, at that point | 837/s, p99 2,309 ms; no commit for 1.7 s of a compaction | |
| Overlap the join index, groups and segment of a compaction | 855/s; no stall, but 3 s to warm up | |
| Prefetch one round before the lock; take page images from the writer | 982/s, p99 446 ms | 225/s, 535 errors |
| Load dependent rounds before the lock too | 620/s | 407/s, no errors; 10 s at 25/s after each compaction |
| Cache the output of a compaction | 640 and 969/s | 489/s; no collapse |
| Plan only after a recent miss or an idle second; keep the log size in the view | 861 to 896/s at load 90, 986 and 1,022/s at load 55 | 399 to 595/s |

## What was wrong

- The log does not stay near its flush threshold. It holds 300 to 1,000 records, so anything linear in
  it matters: two copies of the `Content` were 36% of the CPU, and summing `ByteSizeLong` 8%.
- A miss under the lock costs every queued writer one round trip. Prefetching one round was not
  enough at 2 GB, where the index keys of an update depend on a row that is not resident.
- A compaction moved the pages that 256 queued writers had just loaded, and each then missed in turn.
- Planning every write costs 2 ms, twice the transaction, and half of that was resolving patches to
  find the overflow pages of resident index leaves that have none.

## Stalls at 2 GB

`hot-tenant --class write --commits 24000` on a `sessions` trace with `--size-mb 2000 --tenants 5000`,
which has 12,190 distinct writes. With the default trace, the few writes of the 2 GB template repeat, and
almost none misses. Two alternating runs on a shared machine:

| Log limit | Commits a second | Slowest second after the first |
|---|---|---|
| 2 MiB | 620, 640 | 120 |
| **4 MiB** | 921, 935 | 745 |

- The log grows by 1.3 MB a second and holds 0.6 MB when a compaction starts. That takes 1.4 to 1.7 s,
  half of it for the join index, and the flush after it 0.6 s. So 2 MiB were full in each compaction.
- A writer that found the log full waited until the commit queue was idle. Once a flush had let some
  writers continue, it never was: 200 clients waited for 7 s while 55 committed. They now wait only for
  the head that they saw. In `WriterThatFindsTheLogFullIsNotStarvedByOthers`, the longest commit went
  from 108 versions to 10.

With both changes, 30,000 commits on an idle machine, beside an overload benchmark on other CPUs, ran at
829, 908 and 880 a second.

A queueing model of the writer lock and the manifest write gives the roofline, in commits a second,
with 12 ms for encoding and sending a manifest of 0.6 MB:

| ms under the lock | No miss | 40% of writes miss | Each write waits for the queued writers |
|---|---|---|---|
| 0.7 (measured: 0.63) | 1,124 | 1,098 | 879 |
| 0.35 | 1,197 | 1,131 | 1,273 |
| 0.1 | 1,208 | 1,123 | 1,876 |

Halving the time under the lock, of which `EncodeCommit` is 0.34 ms, would gain 6%, and was not done.

## Left

- A cold 2 GB tenant commits 800 to 900 a second for its first ten seconds, while most writes miss.
- A flush cannot run during a compaction. One that outlasts 4 MiB of log stalls commits.
- Delaying a manifest write for the clients of the previous one was not built: it gains only below
  0.37 ms under the lock.
