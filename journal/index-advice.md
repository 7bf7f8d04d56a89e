# A statement's bound, and index advice

**Decision.** `explain` takes index candidates from the constraints that SQLite offers to a virtual
table, checks each against the plan in an empty copy of the schema, and estimates its gain from 32 of
the leaves that the query read. It builds no index.

## Problem

A cold query that reads 20,000 pages is slow even with exact prefetch. The waterfall did not tell
whether Coldpage or the application's plan was the cause, or what to change.

## Options

| Option | Outcome |
|---|---|
| Build each candidate on a copy of the data, and count pages | Not built. It is exact, but downloads and sorts whole tables for each candidate, so large tenants would still need an estimate |
| Advise whatever the plan would use | Not built. Without statistics SQLite uses an index on any filter, also one that every row passes |
| The plan, and a sample of the leaves that were read | Chosen. The sample is usually cached, and already reflects the present indexes |

SQLite's warm time is the elapsed time outside page reads, so it holds for a scan that exceeds the
cache too. The first run includes the schema parse and cold CPU caches, which would flatter the
ratio, so a short query runs twice.

## Check

The advised indexes were created on a copy of each file, which was imported and explained again. The
statements were those of two outside applications at about 230 MB, eight minimal slow cases, and 26
written for this check on the generated workloads. The rules below were tuned on the same statements.

Of the 82 that read at least 256 pages, 69 got advice. It halved the pages of 65, and the median
statement kept 2.3% of its pages. The other four kept 52, 59, 61 and 90%. The last is a correlated
subquery whose keys select most rows. The slowest `explain` took 2.1 s in all.

| Case | Pages before | After |
|---|---|---|
| A scan for one value | 16,040 | 134 |
| Wide rows that are sorted for a `LIMIT` | 4,079 | 25 |
| An index that selects every row | 3,179 | 103 |
| `LIMIT 1` without a match | 1,367 | 3 |
| The CRM application's widest statement | 28,028 | 27 |
| The notes application's widest statement | 17,930 | 748 |

Earlier versions failed in these ways:

| Failure | Fix |
|---|---|
| No advice for `a = 1 OR b = 2`, since SQLite uses neither index alone | The candidates of all patterns are also tried together: 1,009 to 7 pages |
| A covering index for `EXISTS` cut 4,463 pages to 87, but raised SQLite's time from 35 to 186 ms, because it sorted the matches to the end | The rowid follows the key: 102 pages and 13 ms |
| Three statements got a covering index for an inner loop, while another loop read the same leaves | Such an index must cover every use of the table |
| Every column after the 63rd was in a covering index | The authorizer names the columns that are read |
