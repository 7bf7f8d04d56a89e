# Full-text search, R-trees and unplanned reads

**Decision.** The planner follows FTS3, FTS4, FTS5, R-tree and Geopoly into their shadow tables, and
the boot segment embeds their upper nodes. Every other read without a plan escalates by cost: the tree,
related trees, the database. A search on a large table takes three rounds, because the matches are in
the doclists and the answer is in the content. [Term sections](term-sections.md) later removed that round.

## The problem

Only FTS5 was planned. An FTS4 search took 40 rounds, and an unknown module took one for each page
until four misses fell into one tree.

## What each change gains

Mean rounds from `prefetch-report`, with round 1. The full-text tables have 120,000 documents of
Zipf-distributed words, written in 6,000 commits (270 to 280 MB). The R-tree has 1.5 million points
(180 MB with the joined table). Each column adds one change.

| Statement | Before | Modules planned | Escalation, and plans by cost |
|---|---|---|---|
| FTS4: a rare term; a phrase; a frequent and a rare term | 25; 66; 38 | 3 | 3 |
| FTS4 insert; update | 4; 5.7 | 2 | 2 |
| FTS5: the 10 best matches of a frequent term | 12 | 3 | 3 |
| FTS5: `ORDER BY bm25(f, 5, 1) LIMIT 10` | 3, for 70 MB | 3, for 1 MB | 3 |
| FTS5: an insert that starts a merge | 29 | 2 | 2 |
| R-tree: a box; with a join | 9.8; 60 | 3; 4 | 3; 4 |
| R-tree: insert; delete; update | 6.5; 9.5; 12.4 | 3.0; 3.1; 3.0 | 3.0; 2.1; 2.0 |
| A range of `fts5vocab`; of `fts4aux` | 35; 32 | 35; 30 | 3, for 53 MB in place of 2.7 |
| FTS5 `merge`; `optimize` | 49; 56 | 61; 63 | 3 |
| `dbstat` | 19 | 19 | 4 |

At 8,000 documents and 50,000 points, all of these take two rounds. They took up to 16.

The general mechanism alone would need 53 MB and then several rounds for the content, where the
planned search needs 0.2 to 1.2 MB. That is why the five built-in modules have code of their own.

## Choices

- **The module lists its own matches**, on the planner's connection. Decoding doclists here would
  repeat phrases, `NEAR` and bm25 for two formats. The price is a second evaluation: 117 ms for a term
  in nearly all of 120,000 rows, where it saves nine rounds, and about 10 ms for a moderate one.
- **R-trees are searched here.** SQLite stops at the first absent page, so running the module would
  reveal one node for each round.
- **R-tree levels of up to 64 nodes are embedded.** The parents of leaves are scattered over about 8% of
  `%_node`, which every wake of the tenant would fetch. This was computed, not built.
- **A partial fetch never exceeds the rounds already lost.** A full budget at each miss would make
  the waste quadratic: by calculation, 450 MB for ten unplanned lookups in a large table.
- **Two rounds at any size** would need a term's rowids and ranks under a fixed key in round 1. That
  is a second inverted index, which every commit must patch. It was not built then. [term-sections.md](term-sections.md)
  does without the patches.

## Wrong guesses

- FTS4 reads content without a column being selected: it skips the doclist of a frequent term, and
  tests the other terms' rows instead. That took 9 rounds until the rarest term's rows were predicted.
- Running a trigram `LIKE` on the planner's connection fails on the first content page, because SQLite
  tests the pattern again. The pattern is now converted to a `MATCH` of its trigrams.
- `OFFSET` skipped the one unknown row that stands for all matches, so the content was not speculated.
- On a UTF-16 database `fts3_tokenizer(?)` returns NULL. The lookup falls back to an empty connection.
- The replay tests passed while the extension did not: it planned the newest running statement, which
  is the module's own, and so discarded the plan and the misses at each read. Planning the outer one was
  worse at first (5 rounds against 4), because `sqlite3_expanded_sql` omits the values during a nested
  statement. The values that were read at the start of the transaction are now kept.

## The CPU time of a miss

Each unpredicted miss searched the interior pages of every tree for the page's owner, and decoded them
again. `LeafLocator` lists each tree's leaves once for a request, rowid tables first. Three `fts5vocab`
lookups beside a 600 MB `WITHOUT ROWID` table, on a local directory, took 452 to 574 ms and now take 52
to 62 ms. That includes the fall from 76 requests to 26.

## Latency

TLS, the reference profile, and one 8-core machine. The `wiki` runs replay the first 500 searches of
seed 2, 80 ms apart, with the builds alternating. The new build also has the cost model and new layout.

| `wiki`, 4 nodes | p99 ms | Above 300 ms | MB | Node CPU ms |
|---|---|---|---|---|
| Before | 363, 384, 383 | 14.2, 14.2, 16.6% | 3.6 | 63 |
| After | 371, 360, 332 | 8.0, 6.2, 6.4% | 7.1 | 85 to 91 |

On 2 nodes of 2 CPUs, an intermediate build was worse than the old one: 413 and 411 ms against 398. Two
changes followed, and that configuration was not measured again.

- Hedging gave a query that had missed the two-round target fewer copies, so the slowest third rounds
  had none.
- Speculation valued the saved round at 4 requests, and so refused 13 MB of content on half of the 80 MB
  tenants. On a shared machine those took 288 ms at the median, against 230 with the content. It now
  assumes 32 requests. The price: at the default costs, a lookup in the large R-tree fetches its 28 MB
  of nodes to save one round, although that round has only a few requests.

The FTS4 case of 99 MB takes three rounds and 296 to 355 ms in nine runs, against 40 rounds and 3 s.

| Searches of a notes application | Rounds before | Rounds | p50 ms | Slowest of about 50 |
|---|---|---|---|---|
| 30 MB, one term | 17 | 2 | 220 | 281 |
| 300 MB, one term | 54 | 3 | 322 to 332 | 388 to 412 |
| 300 MB, filtered by a large subquery | 23 | 2.6 | 295, 305 | 371, 383 |

The last one at first took 314 to 328 ms, and up to 457. The guess was that the second pass interprets
the subquery before it reaches the content, but fetching every match's content first gained nothing
(318 and 325 ms) and was dropped. The cause was in the first pass: a virtual table disabled whole
ranges, so the subquery's last pages were requested 70 to 130 ms late. They are now requested at once.

## Latency with hydration

Cold searches over TLS under the reference profile, with the nodes, the store and a second benchmark on one
8-core machine. Each range covers three runs of 250 `wiki` searches, at 10 a second on 3 nodes. Requests and
bytes include hydration.

```sh
python3 tools/workload/generate.py /tmp/wiki --application wiki --seed 2 --tenants 5000
build/bin/coldpage-bench replay /tmp/wiki --class fts_search --speed 4 --tls --nodes 3 \
  --wakes 250 --warm-up 40 --settle-s 1
```

| p50 ms | p95 ms | p99 ms | Above 300 ms | Requests | MB |
|---|---|---|---|---|---|
| 158 to 168 | 296 to 303 | 362 to 372 | 4 to 6% | 39 to 42 | 23 to 27 |
