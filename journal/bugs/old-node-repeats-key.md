# A node of the previous release committed a saved idempotency key again

Found by a model that tested the known caveats: `known/old_node_ignores_idempotency_key`.

**Symptom.** A node of a23bdae started on a finalized store, and ran a keyed write that a current node had committed.

**Cause.** That build reads neither `format` nor the request records.

**Fix.** On a finalized store, a manifest that has held a key has `settings`, even if they are empty, and so format version 3. The old
build refuses that database as `UNSUPPORTED`. That alone failed if the old node forwarded the write, without its key, to a current
node. So on a finalized store, a node also refuses a forwarded write that has no request id.

**Cost.** a23bdae cannot read such a database either. 68d8f78 can.

**What remains.** The old node still ignores keys for a database that has never saved one. 
**Attempt to keep that node from starting.** On a finalized store, `format`, `store-id`, `members`, `deletions` and an object under each of
`nodes/`, `quarantine/`, `cleanup/`, `probes/`, `releases/` and `fleet/` were replaced by an empty body, by `4`, and by 200 bytes of
0xff. In all three runs, a23bdae started and committed one key twice. It also did so in a database that it had created itself, with no
current process running, so rewriting every manifest at finalization would not prevent it either.

**Test.** `test_old_node_ignores_idempotency_key` in `tests/regressions/`; `tests/cluster/test_old_node_forwarding.py`.

**Still open, and expected to fail:** `test_old_node_repeats_first_idempotency_key`.
