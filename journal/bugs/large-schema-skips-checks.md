# A schema above 16 MiB disabled every check

Found by a model testing limits: `limits/schema_above_16_mib_disables_checks`.

**Symptom.** With a valid schema of 17 MB, a computed index missed a row, an upsert committed a corrupt table, and the row
feed and replicas got `CORRUPT_OBJECT`.

**Cause.** `ReadSchema` reported its memory limit as `kCorrupt`, and a malformed schema counts as empty, so that it does
not block its own repair.

**Fix.** `ReadSchema` has no limit but the file's size, unless optional work passes one: the planner and the join index.
The memory bound moved to where a schema grows: a commit or import above 16 MiB gets `LIMIT_EXCEEDED`.

Returning `kLimitExceeded` to every reader was rejected. A database that 0.4.0 stored would then answer no query, and
could not be shrunk.

**Cost.** A schema can no longer exceed 16 MiB. One that already does is read whole, outside the memory accounts.

**Tests.** `test_schema_cannot_grow_beyond_limit`, `test_stored_schema_above_limit_is_checked`.
