# A reply about an idempotency key was not final

Found by models that tested the core and checked recorded histories: `core/key_commits_after_stream_expired`,
`history/key_reused_without_commit`.

**Symptom.** A paused node committed a request after its repetition had got `STREAM_EXPIRED`, so the client's new
transaction was a duplicate. `IDEMPOTENCY_KEY_REUSED` reported a commit that was never saved.

**Cause.** The repetition fenced only its own id, and the first attempt had another. The second reply came from a
record that was still queued.

**Fix.** Every reply that depends on a record first saves a manifest. A lost stream adds an empty record for the key
and body, and no request with both commits after it. The body includes the baton, so no valid retry is blocked. The
record's identifier is a hash of both, because earlier builds read a record under the key's own hash as a commit.
Empty records do not count among the 4,096 keys that displace one.

**Cost.** One manifest write for each `IDEMPOTENCY_KEY_REUSED`. An owner of an earlier build keeps, but ignores, the new record.

**Tests.** `test_key_commits_after_stream_expired` and `test_key_reused_without_commit` in `tests/regressions/`;
`request_records_test.cc`.
