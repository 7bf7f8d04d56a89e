# A failed cached statement undoes a later write (open in the extension)

Found by a model that tested the bundled SQLite.

**Symptom.** With a cursor open, a cached `CREATE TABLE x` runs again and fails. In the next transaction,
a failed `INSERT` also undoes the successful one before it. SQLite 3.54.1 does that on `:memory:`; 3.40.1
does not.

**Cause (read in `sqlite3VdbeHalt`).** Since April 2023, a statement that ends with `SQLITE_SCHEMA` beside
another active one skips its rollback. Its statement savepoint stays open, and a later statement rolls
back to it.

**Nodes and the CLI.** They run each statement to its end, and the CLI caches none. Eight attempts to get
an open cursor from an R-tree, with a stale `CREATE TABLE` or `INSERT`, lost no write on a node of this build or
of 68d8f78. `test_stale_statement_undoes_no_write` keeps one of them.

**Why the extension has no fix.** The host's SQLite restores the pages in its own cache. For the VFS, that
equals a `ROLLBACK TO` that the application intended.

**Test.** `test_stale_statement_undoes_write_in_host`, expected to fail.
