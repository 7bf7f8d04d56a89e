# A large schema was parsed for each request, and for each table of a row feed

Found by a model that tested limits. Release 0.4.0 has both.

| Symptom | Cause | Fix |
|---|---|---|
| A warm lookup took 41 ms of CPU time with 1,500 tables of 20 columns | A connection above 4 MiB was closed after its stream, whatever room the pool had | The pool's budget alone decides. A connection that exceeds all of it is closed, and displaces no other |
| `since=0` sent about half of 3,000 tables in 36 s | The layout of each table came from a new connection, which parsed the whole schema | SQLite loads only that table's definition, from the `sqlite_schema` of an empty database. Equal defaults are evaluated once for each version |

Running the `CREATE TABLE` would be shorter, but fails for an application's collations and functions. One connection for each
version would still parse the whole schema for each commit that writes another table.

**Gain.** In three alternating runs, that lookup took 0.50 to 0.55 ms instead of 33 to 35 ms. The 3,000 tables take 0.2 s.

**Cost.** One tenant's large connections can displace the idle ones of others, as its many small ones could before. A pooled
connection can start a stream with up to half of that stream's memory limit in use, instead of 4 MiB. A schema that needs over
1/16 of `--memory-limit` is still parsed for each stream.

**Tests.** `test_warm_lookup_parses_no_large_schema`, `test_pool_keeps_each_connection_that_fits_its_budget`,
`test_row_feed_parses_schema_once` and `TableLayoutParser.AcceptsUnknownNamesAndRunsNoStatement`.
