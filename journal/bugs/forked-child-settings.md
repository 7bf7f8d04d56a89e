# A forked child lost its store settings, or competed for its parent's lease

**Found by:** models testing the extension and the known issues. Reports: `extension/child_loses_store_settings`,
`known/forked_child_with_node_id`.

**Symptom:** Idle inherited connections failed with `SQLITE_IOERR`.

**Cause:** The child created its engine from the URI of the connection that it used first, including `node_id`.

**Fix:** A child takes the settings that it omits from its ancestors' engines, and an inherited connection accepts the
child's engine as it is. A node id that an ancestor has is replaced by a random one.

**Cost:** A child that omits a parameter now gets its parent's value instead of the default.
[`lease` was later excluded](child-inherits-lease.md).

**Tests:** `test_child_loses_store_settings`, `test_forked_child_with_node_id` and
`test_inherited_connection_accepts_child_settings` in tests/regressions.
