# sqlite3_interrupt does not end a wait for the store

**Found by:** a model testing the extension.

**Symptom:** During a store stall, an interrupted statement continued for 60 s.

**Cause:** SQLite sets a flag that it checks between calls of the VFS, as with a stalled local disk.

**Open:** No fix was tried. `sqlite3_is_interrupted` exists only from SQLite 3.41, and the extension is built for 3.40.1.

**Test:** `test_local_file_equivalence.py` shows the same result on a local file.
