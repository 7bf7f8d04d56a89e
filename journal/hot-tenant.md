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

## Left

- At 2 GB nearly half of the writes fetch a page, which adds a round trip to each client's cycle. In
  two of five runs the first 4 s also ran at 15 commits a second; the cause is not known.
- A flush cannot run during a compaction. One that outlasts 2 MiB of log stalls commits.
- Delaying a manifest write for the clients of the previous one was not built: it gains only below
  0.37 ms under the lock.
