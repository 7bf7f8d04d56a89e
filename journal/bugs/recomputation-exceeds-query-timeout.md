# A recomputation that exceeds `--query-timeout` blocks writes

Found by a model testing the fixes.

**Symptom.** With 600,000 stale `STORED` values and `--query-timeout 1s`, each write got `LIMIT_EXCEEDED`, also one of another table and
`DROP INDEX`. With `60s` they succeeded.

**Cause.** The check and the recomputation count against the request's timeout, and each request starts them again.

**Open.** No fix was attempted.

**Test.** `test_recomputation_exceeds_query_timeout` is expected to fail.

**Superseded.** Release 0.4.0 [keeps `STORED` values and checks each commit](../stored-columns.md). The recomputation and its tests are deleted.
