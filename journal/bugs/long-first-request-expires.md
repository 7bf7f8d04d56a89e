# The id of a long first request expired

**Found by:** a model testing the core.

**Symptom:** a request woke a database, read for over 30 s beside a writer, and got `UNAVAILABLE`, "the request's id expired", for its write.

**Cause:** only a commit queue that was open at a request's start admitted it.

**Fix:** a request that finds no open queue registers with the database. A new queue admits each registered run that has no record and
no expired id in its base. The registration identifies the run and not its id, because a later copy must still expire.
`models/request.pml` now admits a running copy at any time.

**Test:** `RequestRecordsTest.NextQueueAdmitsOnlyRunningRequestsWithoutRecord`.

## Open: the queue is replaced during the request

A model that tested the fix found the same error after the store had refused another client's commit during the read. 0.4.0 has it too.
`Ownership::AdmitRequest` registers a request only if no queue is open, so the next queue does not admit it. Nothing is saved. Registering
every request would fix it, but adds a lock and an allocation to each request, which has not been measured.
`test_long_request_expires_after_refused_commit` is an expected failure.
