# `PRAGMA table_list` reports no columns after a store error

Found by a model testing the extension. Open. 68d8f78 has it too.

**Symptom.** The pragma fails during a store error. Its first repetition on a healthy store has `ncol` 0 for views (SQLite 3.40.1 and 3.53.4)
and virtual tables (3.40.1). The next one is correct.

**Cause (inferred).** SQLite counts those columns during the prepare, and ignores errors there. Python caches the statement, which failed before
it could expire itself.

**Considered, not built.** The prepare would have to fail, but the VFS sees the pragma only before the reads that fail. `sqlite3_interrupt` at
such a read would also stop the connection's other statements.

**Test.** `test_repeated_table_list_counts_columns[store_error]` is an expected failure.
