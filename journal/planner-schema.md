# The planner's schema

## Decision

The planner's connection parses only the tables that its statements can reach. The executing
connection parses the whole schema once, while round 2 is in flight.

## Problem

Both connections parsed the whole schema, and the planner's parse lay between the two rounds. With
1,000 tables, `explain` on a busy machine showed 88 and 155 ms between the end of round 1 and the
first request of round 2.

## Options

| Option | Result |
|---|---|
| Compile on the executing connection | One parse, but still between the rounds. It would also have to wait for the manifest, or keep a schema from the unverified boot hint. In the extension it would call the application's authorizer and trace hooks from inside the pager. Not built. |
| Share a parsed schema among tenants | Root pages differ between real tenants. Not built. |
| Run the reachable `CREATE` statements in a memory database | It executes tenant SQL, and loses root pages and statistics. Not built. |
| **Hide the other rows of `sqlite_schema`, `sqlite_stat1` and `sqlite_stat4`** | Chosen. |

`FilterTableRows` copies the pages that hold reachable rows, with shorter cell pointer arrays. SQLite
then loads the subset as it loads any schema, so root pages, statistics and encodings need no code.
A test compares the bytecode of 17 kinds of statement with that under the whole schema.

| A statement that | Reaches |
|---|---|
| Has a token equal to a table's name | That table, with its indexes and triggers |
| Reaches a view or a virtual table | The tables that its definition names, and shadow tables |
| Writes | Also what its triggers name, its parents and its children. Only a child with `CASCADE` or `SET` counts as written, or the closure would be most of an ORM's schema. |
| Is `ALTER`, `DROP`, `ANALYZE`, `REINDEX` or a `_check` pragma | Everything |

A further table needs a new connection and a new parse. Once those parses add up to the size of the
schema, the connection takes the whole schema, so no sequence of statements costs more than twice that.

## Measurements

1,000 tables of 18 columns with two indexes each, 100 triggers and 100 views, 42 MB. Lookups, views
and joins; 500 wakes over TLS on 2 nodes of 3 CPUs, on a machine with 8 virtual CPUs. The builds
alternated. The second also lets a round open 4 connections for each transfer thread.

| Build | p50 ms | p99 ms | CPU p99 ms | Node CPU ms a wake |
|---|---|---|---|---|
| Whole schema twice | 205, 216, 209 | 297, 325, 321 | 91, 110, 109 | 87, 106, 92 |
| **Reachable schema** | 196, 188, 190 | 279, 283, 285 | 61, 63, 65 | 78, 68, 73 |

The time between the rounds fell to 14 ms in one `explain`. It decompresses and lists the schema's
rows, and decodes the join index directory. The remaining CPU time is mostly the one full parse.

## Definitions that only the host has

An unknown function or collation already compiled against a placeholder. A statement with an unknown
module, table-valued function, temporary table or window function did not compile, so none of its
tables was planned. The planner now defines each missing name from SQLite's error message, and
prepares again. Asking the host's connection for the columns would miss hidden ones.

## Risk

SQLite's development branch (August 2026) skips triggers when it loads the schema of a read-only
database. With such a release, the planner would not see triggers, with or without this change.
