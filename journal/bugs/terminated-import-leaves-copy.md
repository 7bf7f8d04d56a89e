# A terminated import left a tenant's copy in TMPDIR

**Found by:** a model testing the operator's tools. Report: `terminated_import_leaves_copy`.

**Symptom:** The copy's directory remained after SIGTERM.

**Cause:** Only a destructor removed it.

**Fix:** `import` removes its directories on SIGHUP, SIGINT and SIGTERM. Each is locked, and a process removes the
unlocked ones before it creates its first, which covers SIGKILL, nodes and the C API.

**Failed or rejected attempts:** An unnamed file is not enough, because SQLite finds a journal or WAL by name.

**Cost:** One listing of TMPDIR for each process that needs such a copy.

**Tests:** `test_terminated_import_leaves_copy` in tests/regressions.
