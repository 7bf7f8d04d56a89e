# The audit log omitted schema changes, dumps and exports

Found by a model that tested the audit log: `keys/audit_omits_saved_schema_change`, `keys/audit_omits_interrupted_dump`.

**Symptom.** A saved `DROP TABLE` had no record if its request ended with an HTTP error. Nor had a dump or export whose
node was killed, or a dump whose token was revoked, after rows had reached the client.

**Cause.** The list of schema changes was part of the outcome, which an error replaces. The other records followed the
response.

**Fix.** `SchemaChangeAudit` and `RequestAudit` write their record at the latest in their destructors, so also after an
exception. `HttpExchange` calls the latter before the first byte of any streamed response.

**Cost.** The record of an aborted dump or export has the status 200, as a feed's has. A request that runs again on
another node can have a record on both.

**What remains.** A node that is killed between a schema change or admin action and the end of its request writes no
record. A record before the effect would need a second one for the outcome, which changes what readers of the log count.
`test_schema_change_is_recorded_before_request_ends` is an expected failure.

**Tests.** The three tests `test_audit_*` in `tests/regressions/nodes/test_monitoring_signals.py`.
