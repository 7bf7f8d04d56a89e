# A delayed write committed after its repetition had changed nothing

**Found by:** a model that tested the record of a failed key.

**Symptom:** the repetition of a conditional `UPDATE` returned no rows. The first attempt, which waited at a paused node, then debited the balance.

**Cause:** only a commit or an error saved a record of the key.

**Fix:** a success without a commit saves the record of a failure before it replies. [request-ids.md](../request-ids.md#a-success-without-a-change-is-final) has the choices.

**Cost:** one manifest write for each such request.

**Tests:** `test_delayed_request_commits_after_empty_repetition`, `test_failed_key.py`, and the simulator's `keyed_writer.cc`.
