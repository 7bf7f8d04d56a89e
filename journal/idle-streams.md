# Idle streams

## Decision

A stream with no transaction, stored SQL or session state returns its connection to the pool, and its
baton carries the four values that remain. Other streams are held, and at a limit the database with
the most loses one.

## Problem

The native `libsql` driver never closes the stream of a read. Its 513th read in a minute was refused,
and eight such tenants made every other tenant's `BEGIN` fail. Stored SQL and its expansions were not
counted, and took a node with a limit of 2 GiB to between 3.3 and 6.1 GiB.

## Options

| Option | Result |
|---|---|
| Close such a stream with a null baton | `last_insert_rowid()` in the next request is silently 0. |
| Keep a small record for each stream | It still needs a limit and an expiry, and dies with the node. |
| Put the state in the baton | Chosen. It also survives a failover, and follows the database's placement. |
| A fixed quota for each tenant | Either too small for one busy tenant, or a few tenants still fill the node. |
| Evict from the largest holder | Chosen. It scans the 4,096 entries, but only at a limit. |

A tenant's share of memory alone is not enough, since a dozen tenants together leave almost nothing.
So held streams are also evicted above three quarters of the budget.

`PRAGMA data_version` is comparable only on one connection, so reading it holds the stream.

## Results

| Case, with a memory limit of 2 GiB | Result |
|---|---|
| 200 streams that each store 30 MiB of SQL | 8 are accepted; peak 444 MiB |
| 80 concurrent requests that each use a 60 kB `sql_id` 1,100 times | Refused; peak 1,143 MiB |
| 8 tenants leave 513 streams open each | All are accepted, and so is another tenant's `BEGIN` |
