# A terminated import left a tenant's copy in TMPDIR

**Found by:** a model testing the operator's tools. Report: `terminated_import_leaves_copy`.

**Symptom:** The copy's directory remained after SIGTERM.

**Cause:** Only a destructor removed it.

**Fix:** The copy and its journal or WAL are unnamed files. SQLite finds a journal by name, so it reaches them through a VFS
of its own, which also encrypts them under a master key.

**Failed or rejected attempts:** The first fix kept a named directory, removed it on SIGHUP, SIGINT and SIGTERM, and left that of a killed
process to the next import. It needed a lock and a signal thread, and the copy was plain.

**Tests:** `test_terminated_import_leaves_copy` in tests/regressions.
