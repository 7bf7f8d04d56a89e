# Full-text searches in two rounds

**Decision.** The join index has a term section for each full-text index: the rows of each term, without positions, in parts by a hash
of the term's first two characters. Round 1 requests the parts of the query's words. The planner computes the matches and their `bm25`
scores from them, so round 2 has the doclists and the content. Commits do not patch the section.

## Problem

A search needs its doclists before it can name its rows. An idle node hid that third round by fetching the whole content table, which was
9 MB on a 200 MB tenant of `suite` and 31 MB on a 300 MB notes application. That round is too large to hedge, and a herd cannot afford it.
Ranked searches had a p99 of 319 to 348 ms, and set the p99 of a herd on the wide schema.

## Floor

With three copies of each request under the reference profile, a round of 10 requests takes 105 ms at the median, and one of 30 takes 119.
Three rounds therefore exceed 300 ms at the median, whatever their bytes. Two have a median of about 225 ms and a p99 of about 270.
These figures are computed from the profile's distribution.

## Options

| Option | Result |
|---|---|
| A higher price for the third round, so that more content is fetched | Rejected. It was the existing design, and its bytes grow with the tenant |
| The index first in the hydration copy, so that round 1 has the doclists | Rejected by calculation. The copy is not hedged and takes about 170 ms, and a herd does not read it |
| Copies of the index's own pages by term, which the module could search | Rejected. It stores the index twice, and each segment merge makes the copy useless until the next compaction |
| Only the best rows of frequent terms | Rejected. `AND` then has no exact result, and dense lists cost only about 4 bits a row |
| A quantized score in each posting | Rejected. Token counts and one list of row lengths are smaller, give exact scores, and allow column weights |
| **Logical postings by term and column** | Chosen. A merge of segments does not change them |

## Design

- **The key is two characters**, because round 1 has no schema and so no tokenizer. Stemming and prefix queries keep them. A term whose
  part is absent matches every row, so one usable term of a conjunction suffices.
- **The builder decodes the segments itself.** `fts4aux` has no rows for instances, contentless tables have no text, and a host's tokenizer is not available.
  A test compares the result with the modules, after merges, updates and deletes.
- **The planner has a parser and `bm25` of its own.** Loading the postings into an in-memory FTS5 table would need filler tokens for each row's length.
  The module still lists the matches in any later pass.
- **No patches.** Rows after the section's last rowid are one seek with a bounded key, which the cost model fetches as a range. One ranked row in eight does not
  count toward the `LIMIT`, which covers deleted rows. An update that adds a searched word to an older row costs the third round that every search had.
- **A rebuild waits until a sixteenth of the index's leaves have changed**, so a compaction reads at most 16 leaves for each changed one, on average.

## Results

`prefetch-report` on 50 ranked searches with snippets of `suite`. The load is `--spare-fraction 0.02`. Round 1 also has 29 kB of rows and about 55 kB for each word at 200 MB.

| Tenant | Before, idle | Before, under load | After, both |
|---|---|---|---|
| 5 MB | 2 rounds, 142 kB | 2 rounds, 142 kB | 2 rounds, 58 kB |
| 30 MB | 2 rounds, 1,303 kB | 3 rounds, 96 kB | 2 rounds, 92 kB |
| 200 MB | 2 rounds, 9,239 kB | 3 rounds, 324 kB | 2 rounds, 233 kB |
| FTS4 of the notes application, 300 MB: one term; with a tag filter | 31.5 MB; 33.4 MB | | 0.5 MB; 3.2 MB |

Over TLS on 4 CPUs of a machine whose load average was 30 to 80, one run each. The build before is the first of 0.4.0, and the herd's later build has other changes to hedging too.

| ms | Before | After |
|---|---|---|
| 300 searches, a fifth on each size of `suite`: p50; p99 | 200; 349 | 167; 283 |
| Those at 200 MB: p50; maximum | 284; 381 | 234; 298 |
| The 25 searches in a herd of 273 wakes: p50; maximum | 327; 408 | 242; 314 |
| That herd's p99 | 381 | 293 |

The held-out `suite-uuid`, with the usual mix of sizes, in three alternating runs on the same 4 CPUs at a load average of about 60. A replay has 30 searches among 313 wakes.

| ms | Before | After |
|---|---|---|
| Steady searches, maximum | 313, 275, 292 | 292, 286, 263 |
| All steady wakes, p99 | 262, 266, 268 | 267, 265, 242 |
| Searches in a herd, maximum | 389, 484, 377 | 334, 305, 318 |
| That herd's p99 | 371, 409, 356 | 334, 318, 318 |

## Costs

The section has 2.2 MB for the 15 MB index of the 200 MB tenant, and 6.7 MB for the notes application's 50 MB. That is 0.011 and 0.029 of the files.
An import of either takes about a tenth longer. An import, a rebuild and a fork write up to 65 more objects for each index.

## Failures

- The first size threshold counted the index's leaves. With pages of 1 KiB, nine tenths of an FTS5 index are on overflow pages, so it got no section.
  The builder now samples the sizes of the rows.
- The first builder reserved no memory, and limited only the collected doclists. A build now reserves its memory, and stops when its doclists, the rows of one term,
  a record or the documents exceed their share. Peak memory of an import, without term sections, with that builder and now:

  | File | Without | First builder | Now |
  |---|---|---|---|
  | 28 MB, 12 million short rows with `detail=none` | 55 MB | 1,105 MB | 151 MB |
  | 133 MB, 900,000 rows of 80 words | 256 MB | 704 MB | 283 MB |
  | 430 MB, one malformed position list | 78 MB | 3,281 MB | 89 MB |

  The second file thereby lost its section, which had 65 MB.
- An index that exceeded a limit got no section, so every compaction read it again: 4.6 s after one changed row of the first file. It now gets an empty
  section, which counts changed leaves as any other does, and that compaction takes 0.05 s.
- A ranked search for a phrase of frequent words fetched only its best candidates, which lacked the phrase. At 200 MB, six such searches took 3 rounds, 344 to 408 ms and 8 to 11 MB.
  An idle node now fetches the content table for them: 2 rounds, 210 to 288 ms and 17 to 18 MB. Five phrases of rare words fetch the same bytes as before.
- Each compaction counted the leaves of a kept patch again, so one changed row and then unrelated compactions caused a rebuild.

## Updated rows

A search for a word that an update had added to an old row took three rounds. The planner now adds all pages that have changed since the last compaction, if they cost less than an eighth of
a round. Those hold the row and its size, whatever table has the content. After a compaction that does not rebuild the section, the search takes three rounds again.
A list of the updated rowids in the directory would cover that, and was not built.

## Searches for frequent words

The scenario `wide` had a p99 of 610 to 739 ms for searches, and the limits of a term section were suspected. They are not reached: an index of 123 MB with 252,000 rows has its section, and no search
took more than two rounds. The p99 of the trace's 95 searches is their maximum. That search has two very frequent words and 149,814 matches, on a tenant of 2 GB. It took 547 ms, with 273 ms of CPU time.
SQLite needs 287 to 302 ms for it on a local file with a warm cache, and at most 4 ms for each of the other 94.

FTS5 scores and sorts every match before it applies the `LIMIT`. These are the 200 MB tenant of `suite` with ten times the notes, on a busy machine:

| Matches | CPU ms on a warm local file | CPU ms of the cold query | Its latency in ms |
|---|---|---|---|
| 9,975 | 13 | 39 | 248 |
| 62,028 | 73 | 120 | 359 |
| 147,969 | 271 | 345 | 823 |
| 246,035 | 398 | 450 | 808 |

Two rounds take about 225 ms, so a search with more than about 30,000 matches exceeds 300 ms whatever is fetched. A third of SQLite's time is its sort. Avoiding that needs a changed FTS5, or results from the
planner's estimate, which is not exact after a write. Neither was built.
