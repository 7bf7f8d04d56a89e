# Malformed SQL put values into logs, `top` and spans

Found by a model that tested the monitoring: `frontend/malformed_sql_leaks_value`.

**Symptom.** After an unescaped apostrophe, the rest of a value appeared as names. So did a value without quotes or with
typographic ones, also in valid SQL after `DEFAULT`.

**Cause.** `RedactLiterals` kept every bare word.

**Fix.** The session records how much of each text SQLite has prepared. Of the rest, `RedactLiterals` keeps only keywords
and table names, up to the first value or condition. An entry node prepares nothing, so its span trusts the unconditional
statements of a reply without an error. An identifier after `DEFAULT`, or directly after a literal, counts as a value.

**Rejected.** A test for an unterminated string misses an even number of apostrophes, and a value without quotes.

**Cost.** A statement that waits for the store or a lock before its compilation is listed without its columns. In `top`, a
long script has a row for each prefix during which it was sampled.

**Tests.** `test_malformed_values_reach_no_output` and `SqlAnalysisTest.RedactsAllWordsOfUnpreparedValues`.
