# The native libsql package misses a BEGIN in get() or all()

**Found by:** a model testing the clients.

**Symptom:** `inTransaction` stays false. A program that sends `ROLLBACK` only if it is true leaves the transaction open after an error. Its
later writes in `get()` or `all()` succeed inside that transaction, and are never saved. Those in `exec()` or `run()` get
`UNSUPPORTED`. No half transaction was saved in 30 combinations of calls.

**Cause:** A Hrana cursor's reply has no autocommit state, and the client does not request it.

**Fix:** The entry node refuses this client's cursor if its statement would begin a transaction, by `BEGIN` or `SAVEPOINT`. The baton stays
valid, and the error names `exec()` and `run()`.

**Cost:** A program that runs every statement through `all()`, and always ends its transactions, worked and must now change one call. These
sources were read to find such programs:

| Source | Sends `BEGIN` through |
|---|---|
| `transaction()` of libsql 0.5.29 | `exec()` |
| Kysely's SQLite driver, Knex's better-sqlite3 driver | `run()`, since the statement has no columns |
| libsql-python 0.1.11 | `execute`, for the same reason |
| libsql-python 0.0.41 and 0.0.50 | `execute` for an implicit transaction. An explicit `BEGIN` is a cursor and is now refused. In 0.0.41, `commit()` sends nothing after it |

**Tests:** `test_native_begin_in_cursor_is_undetected`, `test_native_cursor_refuses_only_start_of_transaction`.
