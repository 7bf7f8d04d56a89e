# A repeated key waited for the whole idle timeout of a transaction

**Found by:** a model testing the documented limits.

**Symptom:** a client lost the reply to an `INSERT` of its transaction. The repetition got `STREAM_EXPIRED` after 10 s, not 2 s.

**Cause:** the record of the lost stream needs the writer lock, which that transaction held. Only a request with statements to run
registered as a waiter, which shortens the holder's idle timeout.

**Fix:** every wait for a record registers too.

**Test:** `test_repetition_ends_idle_transaction`.
