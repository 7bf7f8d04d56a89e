# A job's input was misread

**Found by:** a model testing jobs and past versions.

**Symptom:** `"match": []` selected every database, and `"shard_count": -1` none. `PRAGMA user_version = 4` and a misspelled keyword were refused
as queries. Deeply nested CBOR in an internal request overflowed a node's stack. A query with `--on-nodes` retried for a minute on nodes of release 0.3.0.

**Cause:** the JSON library converts any number, and its CBOR decoder recurses. Only statements that change rows or the schema counted as writes.

**Fix:** such input is refused before its conversion. Only SQL that provably saves nothing is a query, and it needs a finalized store like a job.

**Cost:** CBOR is parsed twice.

**Tests:** `test_bad_jobs_are_refused`, `test_job_sets_the_user_version`, and the fuzz targets `job_record`, `job_spec` and `job_item_reply`.
