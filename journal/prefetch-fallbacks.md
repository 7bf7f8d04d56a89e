# Scans, unknown keys, unknown statements and FTS5

## Scans

A scan needs a window of requests in front of it, in its own order, that stays small against the
cache. A separate scan detector would have to rediscover the direction, the end of the range and
whether overflow pages are read. The interpreter knows all three, so it is made resumable: it
produces a batch, and continues when SQLite reads a page of that batch. An absent leaf whose values
do not matter is one row, so a scan costs a few steps for each leaf.

A cold `sum(length(body))` over 176 MB of stored frames took 2,120 ms and 219 requests on a loaded
machine, of which the query thread was on a CPU for 1,833 ms: 86% of its CPU limit.

A quadratic join of 2,000 by 2,000 rows took about 1 s cold against 180 ms in stock SQLite, because
the interpreter resumed at each batch although the loop found no new page. The batches without a new
page are now limited over the whole statement, to 4 for each batch that had one.

Misses that no plan explains start the same window from 512 KiB, once two of them are close in one
tree or in the file. The first version forgot the tree at each miss on an overflow page, so a
backward scan of long rows never started it.

## Random seeks into a large table

An index range with 66,899 table lookups was predicted exactly, and was still slow: each batch was
scattered over the whole table, and range merging filled its gaps.

| Option | ms | Requests | MB |
|---|---|---|---|
| Exact batches | 8,567 | 10,477 | 866 |
| The whole table, once 1 leaf in 48 is sought | 1,875 | 568 | 221 |

The budget for this is 192 MiB, most of the default memory cache. The statement would pull more
than that through the cache otherwise. A working set that exceeds the caches still ends in single
misses: the interpreter cannot tell where in the program SQLite is, so it does not predict an
evicted page twice.

## Unknown keys

The prototype tried every subset of trees. Here each unknown value carries the number of rounds
until it is known, seeks are grouped by that number, and fetching everything that one group can
reach saves one round. The cheapest groups are taken within 8 MiB. Without the join index this took
the 200 MB reference template from 3.43 rounds to 2.55, for 1,845 kB in place of 145.

Sections that round 1 did not bring cost a round, as one hop does. They are fetched if two or more
rounds remain otherwise, or if one remains and they are smaller than the speculation.

## Unknown statements

A statement that the fleet has not seen has no sections in round 1. Generated SQL has a long tail of
variants over the same tables, so an unknown statement now gets the sections that serve the most
known statements for each byte, up to 4 MiB. This requires recording statements that need no section. Its gain was
not measured, since the workloads have few distinct statements. Matching table names in the SQL text
was not built: it misses the tables behind views and triggers. The sections of statements on similar
tables later replaced this rule; [unseen-workloads.md](unseen-workloads.md) has the measurements.

## FTS5

A search reads the structure record, `%_idx`, the doclists in `%_data`, `%_docsize` for ranks, and
the content: five dependent steps. The first leaf of `%_data` is embedded and `%_idx` is in the join
index, so round 2 fetches the doclists, and all of `%_docsize` if it fits the budget. Round 3
fetches the content.

Parsing doclists and evaluating phrases, `NEAR` and bm25 would duplicate much of FTS5. The planner
only tokenizes the query, with the table's own tokenizer, and lets FTS5 list the matches on the side
connection over resident pages. That runs the match twice. On the 200 MB wiki template, searches
went from 36.4 rounds with read-ahead alone to 3.0.
