# The query time limit reported the wrong error

Found by a model testing the per-tenant limits: `frontend/committed_script_reports_limit` and
`frontend/query_time_limit_reports_unavailable`.

**Symptom.** A saved script got `LIMIT_EXCEEDED` if its commit crossed `--max-query-time` and white space followed it.
Beside other writers, a write above the limit got the retryable `UNAVAILABLE`.

**Cause.** `SqlSession::ExecuteNext` checked the limit before it prepared a remainder without a statement. A stopped
request does not wait for the commit of another transaction that it has read, and that wait's error replaced the reason
of the stop.

**Fix.** A remainder without a token is not prepared. `SqlSession::EndRequest` reports the reason of the stop, as
`BeginRequest` does.

**Cost.** None.

**Tests.** `test_saved_script_reports_no_limit` and `test_stopped_write_beside_writers_reports_its_limit` in
`tests/regressions/clients/test_stream_state_after_refusals.py`.
