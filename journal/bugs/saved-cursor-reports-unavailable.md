# A saved cursor batch reported `UNAVAILABLE`

Found by a model that tested the fix of [access that outlasts its token](access-outlasts-token.md). No release had it.

**Symptom.** A writing batch that ran as a WebSocket cursor was saved, but its `fetch_cursor` failed with `UNAVAILABLE`,
`OVERLOADED` or `UNAUTHORIZED`. Those codes state that nothing was saved, so a retry duplicated the write.

**Cause.** `open_cursor` runs and commits the batch, and each fetch returned the error of its own token check.

**Fix.** A cursor can have committed if a step wrote or failed, or if its stream held the writer lock. Its fetches skip
the check for a second, so they need neither the store nor a thread. After that, any refusal is
`COMMIT_OUTCOME_UNKNOWN`. The other checks need no change: streamed replies belong to requests that only read, and a
running query's check fails only the current statement, whose retryable error becomes `PARTIALLY_SAVED`.

The same review found that an admin's open transaction on a past version outlasted its database, because only a new
transaction looked for the version. Now each request does.

**Cost.** The rows of a writing cursor outlast their token by up to a second more.

**Tests.** `test_refused_fetch_does_not_deny_commit`, `test_prompt_fetch_of_write_needs_no_store` and
`test_past_version_ends_with_its_database`.
