# A held stream got `FENCED` instead of `STREAM_EXPIRED`

**Found by:** a model, twice during a drain and without a script.

**Symptom:** a stream with a temporary table sent `BEGIN` and a write after its database had moved, and got 409 `FENCED`.

**Cause:** only a statement's `FENCED` was converted. Inside a transaction the pipeline fails as a whole, and that error returned earlier.

**Fix:** that error closes the stream and cannot be routed again, so it is `STREAM_EXPIRED` too. A statement outside a transaction still
gets `FENCED` if no other node is known to own the database. Its stream then stays open, and it can be repeated there.
The two original cases were not reproduced, so they can have been of either kind.

**Test:** `test_write_expires_stream`.
