# The library's threads called a SQLite without mutexes

**Found by:** a model, from a tester's lead, with an allocator that counts the calls of other threads.

**Symptom:** In a host with `SQLITE_CONFIG_SINGLETHREAD`, a compaction made 563 SQLite allocations on its own thread, while
the host ran statements. SQLite's global state and the host's allocator are then unprotected. No crash was seen.

**Cause:** The join index builder reads the schema through a SQLite connection. An import also checks computed indexes in
parallel.

**Fix:** The extension's first load tests `sqlite3_threadsafe`, and whether a `SQLITE_OPEN_FULLMUTEX` connection has a mutex.
Otherwise the builder
describes no tree and logs one warning, and an import checks its indexes on the calling thread.

**Failed attempt:** The mutex alone: with `SQLITE_THREADSAFE=0`, SQLite returns a dummy one.

**Rejected:** Refusing the load would stop programs that only read, which never had the defect.

**Cost:** What such a host imports or compacts has no join index, so its cold queries take more rounds until another process
compacts it.

**Test:** `test_library_threads_call_only_thread_safe_sqlite`.
