# The C API released its host's file locks

**Found by:** a model testing the extension. Reports: `extension/import_drops_host_locks`,
`review/export_drops_host_locks`.

**Symptom:** After `coldpage_import` or a refused `coldpage_export`, another process deleted the host's WAL, and later
commits were lost.

**Cause:** Closing any descriptor of a file releases all POSIX locks of the process on it.

**Fix:** Both functions look for the file in `/proc/self/fd`, with `stat` only. If the host has it open, the import
lets the host's SQLite copy it, and the export is refused. An empty file is exempt, so a target from `mkstemp` works.

**Failed or rejected attempts:** Refusing the import too would break programs that import their own open database. A
thread with a private descriptor table would confuse SQLite's per-process list of open files.

**Cost:** A scan of the descriptors, and a copy in `TMPDIR`. A connection that another thread opens during the call is
not seen.

**Tests:** `test_export_drops_host_locks`, `test_import_drops_host_locks` in tests/regressions.
