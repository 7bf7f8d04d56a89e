# The id of a long first request expired

**Found by:** a model testing the core.

**Symptom:** a request woke a database, read for over 30 s beside a writer, and got `UNAVAILABLE`, "the request's id expired", for its write.

**Cause:** only a commit queue that was open at a request's start admitted it.

**Fix:** a request that finds no open queue registers with the database. A new queue admits each registered run that has no record and
no expired id in its base. The registration identifies the run and not its id, because a later copy must still expire.
`models/request.pml` now admits a running copy at any time.

**Test:** `RequestRecordsTest.NextQueueAdmitsOnlyRunningRequestsWithoutRecord`.
