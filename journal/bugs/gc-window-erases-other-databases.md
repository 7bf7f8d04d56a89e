# The restore window of `gc NAME` expired other databases

**Found by:** a model testing the operator's tools: `gc_window_erases_other_databases`.

**Symptom:** in a store without running nodes, `gc acme --restore-window 0s` erased the history and the recoverable deletes of
up to 16 other databases. So did `compact`.

**Cause:** a command that has written cleans the databases with overdue markers when it ends, and used its own retention
options for them.

**Fix:** `gc` and `compact`, the only commands with those options, clean only the databases that they name.

**Cost:** overdue markers wait for another writing command, a program, a node or `gc --all`.

**Test:** `test_gc_window_erases_other_databases`.
