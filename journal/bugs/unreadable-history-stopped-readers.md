# An unreadable past version stopped feeds and replicas

Found by models testing the feeds and the clients: `feeds/recovered_database_has_no_feed`, `clients/pull_fails_after_recovery`, `clients/page_size_advice_fails`,
`feeds/encoding_change_corrupts_row_feed`.

**Symptom.** After the documented recovery from lost objects, the row feed and Turso's pulls failed for a restore window. New libSQL replicas failed for up to 15 minutes, also
after the import that the error about the page size advises. After a change of the encoding, the feed's deletes had wrong keys.

**Cause.** Each reader replayed every past version, and had no way past one that it could not read or compare.

**Fix.** The row feed sends a `reset` for another encoding, and skips from a damaged version to the current one with a `reset`. A Turso pull gets all pages. For libSQL, the
node [starts a new history](../history-identity.md#unreadable-versions) at the current version, if that is readable.

**Cost.** The feed omits the commits between the damaged version and the current one, and logs that. `/info` reads the schema of the generation's first version. If the
unreadable version is a later one, one sync fails and asks to delete the replica. A new history ends the database's other libSQL replicas, and nodes of 0.4.0 refuse its own.

**Tests.** `test_row_feed_skips_damaged_versions` and the five tests after it in `tests/regressions/clients/test_history_identity.py`.
