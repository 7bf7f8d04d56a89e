# A read on a held stream did not ignore its idempotency key

**Found by:** a model that checked recorded histories.

**Symptom:** on a stream with stored SQL, a temporary table or a transaction, a `SELECT` with an earlier write's key got `IDEMPOTENCY_KEY_REUSED`.

**Cause:** the key was looked up before the stream was opened, and only the stream's stored SQL and transaction tell whether a request reads.

**Fix:** the node opens the stream first, and refuses the request unless it reads. The key is dropped only after the statements, so it
still prevents the commit of a misclassified write. A read whose stream is gone can still get this code instead of `STREAM_EXPIRED`.

**Cost:** one classification for each request with a key on a held stream.

**Tests:** `test_read_ignores_committed_key`, `test_commit_with_committed_key_is_refused`.

**Second fix:** a model testing the first found that the peer treats a stream that has moved in a drain as new, so its read was still refused.
The condition on the kind of stream is deleted: every request with a reused key is classified (`test_read_on_moved_stream_ignores_key`).
