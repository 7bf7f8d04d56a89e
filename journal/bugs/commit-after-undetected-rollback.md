# `COMMIT` succeeded after an automatic rollback

- **Found by** a model testing the clients: `clients/commit_after_undetected_rollback`.
- **Symptom:** with Hrana 2, a transaction with nested transactions continued after `RAISE(ROLLBACK)`. Its
  commit was acknowledged, and saved nothing.
- **Cause:** only writes were refused after the rollback. A `SAVEPOINT` began a new, empty transaction,
  which `COMMIT` committed.
- **Fix:** `SAVEPOINT` gets `TRANSACTION_CLOSED` too. The reference of the session test does the same.
- **Cost:** a Hrana 2 client that begins transactions with `SAVEPOINT` must send `ROLLBACK` after such an error.
- **Test:** `test_commit_after_undetected_rollback`.
