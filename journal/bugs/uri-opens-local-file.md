# A Coldpage URI opened a local file

**Found by:** a model testing clients.

**Symptom:** Without `SQLITE_USE_URI=1`, better-sqlite3 created the file `file:acme?vfs=coldpage`. Every statement succeeded, and the
store got nothing. So did Python without `uri=True` where SQLite's default has no URIs, and `ATTACH` and `VACUUM INTO` on such connections.

**Cause:** Without URI processing, the whole text is a file name for the default VFS.

**Fix:** A [hook](../local-vfs-hooks.md) refuses a local file name that has the parameter `vfs=coldpage`, before the file is created.

**Cost:** A file that an earlier release has created must be renamed before it opens. SQLite's own message is "unable to open database
file"; the remedy is on standard error and in `coldpage_last_error()`.

**Tests:** `test_uri_as_file_name.py`.
