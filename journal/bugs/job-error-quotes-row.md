# A job stored a row's text in an error

**Found by:** a model testing jobs and past versions.

**Symptom:** a job's record had `no such column: WORD`, with a word of a row that the SQL had passed to `MATCH`. The scope `read` could see it.

**Cause:** the coordinator judged a message by its first words, which FTS5 and `RAISE` can choose.

**Fix:** the node that runs the SQL judges an error by its origin. Those of preparation and of declared constraints keep their messages.

**Cost:** a few harmless messages, such as `no such module`, are omitted too.

**Tests:** `test_stored_errors_quote_no_row`.
