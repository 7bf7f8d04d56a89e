# The native libsql package misses a BEGIN in get() or all()

**Found by:** a model testing the clients.

**Symptom:** `inTransaction` stays false. A program that sends `ROLLBACK` only if it is true leaves the transaction open after an error. Its
later writes in `get()` or `all()` succeed inside that transaction, and are never saved. Those in `exec()` or `run()` get
`UNSUPPORTED`. No half transaction was saved in 30 combinations of calls.

**Cause:** A Hrana cursor's reply has no autocommit state, and the client does not request it.

**Open:** A node could refuse such a `BEGIN`. That was rejected: a program that runs every statement through `all()`, and always ends
its transactions, sends the same requests and works.

**Test:** `test_native_begin_in_cursor_is_undetected`, an expected failure.
