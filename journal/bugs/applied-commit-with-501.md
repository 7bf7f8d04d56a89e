# A commit that was applied and answered with HTTP 501 was reported as failed

**Found by:** a model testing [the fix for lost rings](lost-ring-on-running-node.md), which caused it: `applied_commit_with_501_is_refused`. No release has it.

**Symptom:** the client got `UNSUPPORTED`, but the row was stored. The owner answered without it until its next write.

**Cause:** the manifest writer took `kUnsupported` for the refusal of a lost ring, which precedes the request. Status 501 has the same code.

**Fix:** the writer recognizes that one error by its message. After any other `kUnsupported` it repeats the write and resolves its outcome, as in 0.4.0.

**Rejected:** `kUnavailable` for 501. A store without conditional writes sends that status, and its probe must fail at once. A new status code would
need a case wherever a write's error is classified or reported.

**Cost:** none.

**Tests:** `test_applied_commit_with_server_error_is_acknowledged`, `test_node_refuses_commits_until_ring_is_recovered`.
