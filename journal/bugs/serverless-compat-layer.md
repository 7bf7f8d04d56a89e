# The serverless driver's compatibility layer saved and returned wrong data

**Found by:** a model testing clients, with `@tursodatabase/serverless/compat` 1.4.1. The manual said that it works, also with Drizzle. Each cause is in
the client, whose requests equal those of the driver's `connect()`.

## Named arguments

**Symptom:** `execute({sql: "... balance = :balance WHERE id = :id", args: {id: 1, balance: 2}})` updated account 2.

**Cause:** the layer sends `Object.values(args)` by position.

**Fix:** the entry node refuses the driver's cursor with `ARGS_INVALID` if it has positional arguments for two or more parameter names. `?1` does not count.

A model that tested the fix found that it missed `$2` before `$1`, as 0.4.0 did: the driver sends numeric keys in ascending order, also from `connect()` and in batches, but SQLite numbers
such names by their first occurrence. They are now refused in that order, also with an array, and so is a numbered parameter beside another name in a cursor.

**Cost:** two safe programs are refused. One passes an object in the parameters' order to the layer, and can use `?` or `batch()`. The other passes an array
for named parameters, and can use `?`, or an object with `connect()`.

**Tests:** `test_named_parameters_are_not_bound_in_key_order`, `test_numbered_names_are_not_swapped`.

## A failed script

**Symptom:** after `executeMultiple("BEGIN; ...; COMMIT")` had failed, each later write succeeded inside that transaction, and was never saved.

**Cause:** the layer keeps one stream, sends no `ROLLBACK`, and has no `inTransaction`.

**Fix:** if the driver's script fails inside a transaction that it began, the node rolls that back. Writes then get
`TRANSACTION_CLOSED` until `ROLLBACK` or `BEGIN`. A plain rollback was rejected: a program of `connect()` can continue that transaction, and its statements
would commit by themselves.

The first version did so only if the text also ended the transaction. A model that tested the fix found that an unescaped apostrophe or a missing semicolon hid the `COMMIT`.

**Cost:** that program now gets errors. It can send `BEGIN` in its own call.

**Tests:** `test_failed_script_loses_no_later_write`, `test_failed_script_keeps_transaction_of_other_calls`.

## Open

| Symptom | Why no node can prevent it | Expected failure |
|---|---|---|
| `migrate()` leaves foreign keys on, so `REPLACE` and `DELETE` cascade. | It is `batch(statements, "write")`, byte for byte, and such a batch must cascade. | `test_compat_migrate_cascades` |
| With Drizzle, `batch()` returns no column values, and `all(sql)` numbers the columns. Integers above 2^53 are rounded. | The replies are right, and the layer converts them. A program without Drizzle, or one of `connect()` with safe integers, sends the same requests and reads the right values. | `test_compat_returns_wrong_values` |

The manual no longer recommends the layer for Drizzle.
