# Commands ignored the nodes' restore window

**Found by:** a model testing recovery: `recovery/delete_ignores_node_restore_window`.

**Symptom:** a database that a command had deleted was erased on day 8 of 30.

**Cause:** only a node's manifest write recorded the window.

**Fix:** a starting node records it in `format`, which every writer already reads. Recording it during a
node's cleanup would have missed history that has no cleanup marker.

**Cost:** 8 bytes that earlier releases ignore. A program with the extension that has written reads `format`
every 5 minutes.

**Tests:** `test_NAME` in `tests/regressions/` for each report.
