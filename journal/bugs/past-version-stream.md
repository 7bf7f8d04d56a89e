# A past version's stream returned current rows

**Found by:** a model testing jobs and past versions.

**Symptom:** outside a transaction, the stream's next request read the current version if it lacked `version`. So did a request
with `version` and the baton of a node of release 0.3.0.

**Cause:** a stateless baton does not name a version, and that release ignores query parameters.

**Fix:** such a stream is never portable, so its node holds it and compares the parameter. Only a finalized store lets a node forward its requests.

**Cost:** a stream that its client does not close holds a session until it expires.

**Tests:** `test_every_node_reads_a_past_version`, `test_earlier_release_gets_no_request_for_a_past_version`.
