# A node relied on Beast for the limits and framing of a request

Found by a model that compared the node with the HTTP specification: `specs/request_head_limit_bypassed`,
`specs/unknown_transfer_coding_runs_body`.

**Symptom.** A head of 1 MB passed the limit of 16 KiB if it arrived in segments. With `Transfer-Encoding: gzip`, a body ran
as a second request.

**Cause.** Beast 1.81 applies `header_limit` to each call, and gives a request with an unknown coding no body.

**Fix.** `HttpConnection` totals the bytes of a head, and refuses every coding but `chunked`, and any in HTTP/1.0.

**Cost.** None.

**Tests.** `test_request_head_limit_bypassed` and `test_unknown_transfer_coding_runs_body` in `tests/regressions/`.
