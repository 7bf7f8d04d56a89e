# A deferred transaction uses a newer schema than SQLite

**Found by:** the session test, as seeds 1401 and 1040691, and a model that reviewed its reference. **Open.**

**Symptom:** a stream reads and runs `BEGIN`, and another one adds a column. The stream's `describe` has that column, and an `INSERT` with it
succeeds. SQLite describes the old columns, and rejects the `INSERT`.

**Cause:** SQLite keeps the schema of the connection's last read. A stream's pooled connection has that of other streams, so a node refreshes it
until the transaction has a snapshot. In the two minimized seeds, the earlier read is the reference's own refresh before `BEGIN`.

**Failed attempts:**

- d8c695b widened the "Current version" exception and the reference. Two reviewing models judged that a weaker promise. The exception has the
  wording of 68d8f78 again.
- A trial build refreshed no schema between `BEGIN` and the first read. It passed both seeds and the case above. But a stream that had not read
  then had its valid `INSERT` rejected by a pooled connection's schema, where SQLite succeeds. That is worse. Telling the two streams apart needs the
  schema version of each one's last read, which a stateless baton cannot carry during an upgrade, and a connection with that schema.

**Tests:** seed 1401, `test_describe_before_first_read_keeps_schema` and `test_schema_before_first_read_matches_sqlite[SELECT * FROM notes]` are expected failures.
The last one's other case fails on the trial build. Seed 1040691 no longer reaches this difference.
