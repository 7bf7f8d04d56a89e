# Concurrent unpredicted reads that exceed the disk cache became slower (open)

Found by a model that tested [the bound on misses](../miss-bound.md).

**Symptom.** Six forks each read 1,000 of 3,000 values of 30 kB, with keys from a temporary table. They share a cold node with
`--threads 4 --memory-limit 256MiB` and the `reference` store. Each row is one run, on a busy machine.

| Statements; `--cache-size` | Build | Seconds for the values | Seconds for the joins | MiB fetched |
|---|---|---|---|---|
| Six; 400 MiB | Before the bound | 26 to 44 | | 1,739 |
| | With it | 10 to 76 | | 1,980 |
| | With it, again | 6 to 79 | | 2,011 |
| Six; 2 GiB | With it | 5 to 6 | | 888 |
| Two, and four joins of 1,000 rows; 400 MiB | 0.4.0 | 29, 31 | 67 to 68 | 545 |
| | Before the bound | 35, 35 | 68 to 69 | 669 |
| | With it | 60, 65 | 24 to 32 | 1,414 |

**Likely cause.** Each request may download up to half of the disk cache (`GetMaxSpilledBytes`), whatever others download. The six tables have 540 MB, so their
blocks probably evict each other. `MissHistory` divides a request's budget by four at each miss on an evicted block, and never raises it. That budget also limits
the read-ahead along overflow pages, so such a request would take a round for most pages, even after the others have ended. No experiment has isolated this.

**Possible fix.** Divide the disk cache among the requests that download, and keep one value's read-ahead after evictions. Neither was tried.

**Workaround.** Raise `--cache-size`.

**Test.** None.
