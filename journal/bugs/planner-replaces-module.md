# The planner freed SQLite's FTS5 module

**Found by:** a model testing cold reads. Reports: `reads/planner_frees_fts5_module`.

**Symptom:** Two SELECTs ended a node with SIGSEGV.

**Cause:** A missing table named `fts5` got a placeholder module of that name, which replaced the real one.

**Fix:** A placeholder is defined only if `PRAGMA module_list` lacks its name. That also protects the modules of
loaded extensions.

**Failed or rejected attempts:** None.

**Cost:** A statement on such a temporary table is not prefetched.

**Tests:** `test_planner_frees_fts5_module` in tests/regressions.
