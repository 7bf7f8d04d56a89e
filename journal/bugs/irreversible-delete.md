# A plain delete or a repeated purge destroyed recoverable data

**Found by:** a model testing the known issues: `known/delete_irreversible_without_force`,
`known/repeated_purge_erases_new_database`.

**Symptom:** a delete warned only after it had become irreversible. Repeating an unconfirmed purge, as its
error said, erased a new database of the name.

**Cause:** neither command checked before its manifest write, and a purge identified its database by name.

**Fix:** both get `ALREADY_EXISTS`. The tombstone records an unconfirmed purge, and whether it was forced,
until all nodes confirm. The same command therefore never erases a later live database.

**Cost:** one manifest field, and one more write in a confirmed purge. After a purge that was never confirmed,
the name's next purge needs force, and so does the fault test's.

**Tests:** `test_NAME` in `tests/regressions/` for each report,
`test_repeated_forced_purge_keeps_new_database`.
