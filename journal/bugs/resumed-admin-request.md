# A resumed node applied an admin request again

**Found by:** a model testing the operator's tools: `operator/resumed_node_repeats_admin_request`,
`operator/partitioned_node_repeats_admin_request`.

**Symptom:** after a pause, a node repeated a delete, restore, fork or settings change over writes that had
been acknowledged since.

**Cause:** a fenced operation started again on the newest manifest, although its client had been answered.

**Fix:** before each attempt, a node checks that its client is connected, that it has held its lease since the
request began, and that the lineage is that of the first attempt.

**Cost:** such a request gets `UNAVAILABLE`. On a slow store, the check is one lease read.

**Tests:** `test_NAME` in `tests/regressions/` for the first report.
