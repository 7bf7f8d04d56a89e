# A job stalled on databases whose owner was not their placement node

**Found by:** a model that restarted nodes during jobs, while it tested other fixes.

**Symptom:** after a node had restarted or joined, a job stayed `running` for over 2 minutes with a few databases left. That node woke each of them
hundreds of times.

**Cause:** the placement node ran the item, and was fenced by the live owner. It then closed the database, as after any item. That discarded
the manifest from which the router learns the owner, so each of its attempts ran on the same node.

**Fix:** a fenced item leaves its database open.

**Cost:** such a database stays open until its ordinary eviction.

**Tests:** `test_job_reaches_owner_that_is_not_placement_node`.
