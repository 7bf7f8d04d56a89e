# Metrics, alerts, the slow log and `top` miscounted requests

Found by models testing as operators: `user/corrupt_database_raises_no_alert`, `user/health_check_counts_as_overload`,
`frontend/slow_log_omits_failed_requests` and `frontend/top_omits_running_function`.

| Symptom | Cause | Fix |
|---|---|---|
| A database that could not wake raised no alert. | The error of a whole request counted only by its status. | `request_errors_total` counts it by its code, and the rule selects that too. A label on `http_errors_total` would break queries that match its series. |
| Failed health checks raised `ColdpageOverloaded`, and a forwarded error counted twice. | Every response counted. | Only responses to clients count, except that of `/health`. |
| That rule's threshold was up to 2% instead of 1%. | Its divisor had a forwarded query twice. | It omits the path `forwarded`. |
| The slow log and the histogram omitted requests with an HTTP error. | Only the successful end of `RunPipeline` recorded them. | `RunQuery` records each query that ends on its node, and the entry node each one that no node has finished. |
| `top` omitted a running SQL function. | Only SQLite's progress handler took samples. | The watchdog samples a request that has taken none for 250 ms. |
| A dump counted as dozens of requests. | Each of its statements is a query. | Only the first counts as a request. |
| Spans that a collector rejected counted as exported. | The reply's `partial_success` was not read. | They count as dropped, and the log has the collector's message. |
| A space before `=` in `OTEL_EXPORTER_OTLP_HEADERS` was refused. | Only leading spaces were removed. | Names and values are trimmed. |

The rules had been evaluated only on synthetic series, which repeated their author's assumptions. Now promtool also
evaluates each on two scrapes of real nodes around its fault, whose difference repeats for three simulated hours.

**Cost.** An uncontended mutex for each statement and request. It was not measured.

**Tests.** `tests/regressions/nodes/test_monitoring_signals.py`, `tests/cluster/test_alerts_on_faults.py`, and
`test_rejected_span_counts_as_dropped` and `test_export_headers_can_have_white_space` in `tests/cluster/test_tracing.py`.
