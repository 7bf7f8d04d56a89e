# Background work: request depth and isolation

## Problem

Four tenants of 60 MB with 12 kB rows got `ADD COLUMN ... REFERENCES` and then 450 commits each, and a
fifth got only the commits. Commits of all five waited for up to 356 s. There were two causes.

- The new column made each compaction encode the table's sections again. It prefetched the leaves,
  but followed each overflow chain with one GET after another.
- A compaction held its database's rewrite lock while it waited for one of four permits. The database
  could not flush meanwhile, so its log filled and its commits waited for other tenants.

An audit found more of both kinds. A prefetch only fills the cache, so every batch became serial once
the cache evicted it. Root pages, tiny trees, shadow tables and the segments in `verify` were read one
by one. A stalled flush held memory that large commits of other tenants needed.

## Reads

| Option | Result |
|---|---|
| Prefetch one link of all chains a round | Not built: the depth is still the length of the longest chain |
| Assume that a chain has consecutive page numbers | Not built: pages from the freelist do not |
| Copy chains from the previous overflow section | Not built: the samples and a new column need the bytes too, and the section can be missing |
| Read the links of the pages that are stored next to each chain's last known page | Chosen. A layout stores a chain together, so it takes a round for each stored run. A local file reads no extra page. |

`PageSource::ReadPages` holds the stored frames of a batch of 8 MiB itself, so eviction adds no round.

Sequential requests of a cold compaction, with the takeover and the hints (`RewriteDepthTest`, virtual
time, about 5 MB). The large cache shows the gain of the chain walk alone, and the small one adds that
of `ReadPages`.

| Data | Before, 256 MiB cache | After | Before, 64 KiB cache | After |
|---|---|---|---|---|
| 400 rows of 12 kB, new column | 413 | 16 | 857 | 22 |
| 6 rows of 800 kB, new column | 86 | 15 | 4,095 | 19 |
| `WITHOUT ROWID`, 20 kB rows, new column | 12 | 12 | 2,285 | 23 |
| Every seventh row of 8.7 kB deleted | 437 | 12 | 437 | 13 |
| 150 R-trees of 100 rows | 12 | At most 30 | 586 | At most 30 |

The first version of the last scenario had one row in each R-tree. All were embedded, so it took 12
requests before the change too.

The cost is that each leaf is parsed twice, since the cells of 4 MiB of narrow rows would take about
25 MB. An import of 264 MB took 5.69, 5.34 and 5.33 s of CPU time, against 5.34, 5.06 and 5.07 in
alternating runs on a busy machine. Its peak memory stayed at 210 to 222 MB.

## Isolation

- A rewrite gets its permit and memory before the rewrite lock. Flushes continue while a compaction
  waits, so commits keep their small manifests. The overlay then grows beyond its usual limit.
- A full log gets a flush, even if a compaction is due. That flush needs no permit, and has the memory
  pool and request priority of a large commit. If it removes the record that made the compaction due,
  the process remembers that. A crash forgets it, which leaves those leaves without a join index until
  the next compaction.
- Background flushes have their own memory pool.

Cancelling the compaction's wait for each flush was not built: a busy tenant would lose its position
in the queue every time.

| Scenario of `RewriteIsolationTest` | Slowest commit before, in request times | After |
|---|---|---|
| Four other tenants' compactions are held | 532 | 1 |
| Another tenant's flush is held during a commit of 2 MiB | 603 | At most 6 |
| No permit or background memory is free | `OVERLOADED` after 10 minutes | At most 6 |

In the original case, the slowest of the 2,250 commits now takes 0.2 s on the reference profile.

## Limits

- A database cannot flush during its own compaction, so its own commits wait if its log fills then.
- Each sampled tree takes two to four rounds, and a node samples 16 trees at a time.
- `verify` checks one replay chain after another.
