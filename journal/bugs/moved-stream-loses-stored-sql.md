# A stream lost its stored SQL when its node lost the store

Found by a model that tested the clients: `clients/moved_stream_loses_stored_sql`.

**Symptom.** A transaction ran again on another node, where its statement by `sql_id` failed and the rest committed.

**Cause.** The failed local attempt moved the texts from the query into its stream, and the query was then routed again.

**Fix.** After a store error, `QueryRunner::ReleaseStream` leaves a copy in the query.

**Cost.** One copy of the texts, only after a store error.

**Test.** `test_moved_stream_loses_stored_sql` in `tests/regressions/`.
