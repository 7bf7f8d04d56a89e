# An exit during another thread's first open crashed the host

**Found by:** a model testing the fixes for processes and updates. Reports: `exit_during_first_open`.

**Symptom:** SIGSEGV or SIGABRT in 7 of 400 processes.

**Cause:** The open used OpenSSL before the extension had an exit handler, so OpenSSL's own handler freed its locks
meanwhile.

**Fix:** Loading the extension initializes OpenSSL with `OPENSSL_INIT_NO_ATEXIT`. It also registers an exit handler that
waits up to 1 s for stores that are being constructed, for hosts that have initialized OpenSSL earlier.

After that handler, only the exiting thread can open a new store, since another thread would race with OpenSSL's cleanup.

**Rejected alternatives:** Refusing that thread too would break programs whose first open is in an exit handler.

**Cost:** OpenSSL is initialized even for the embedded store, and its memory is not freed at exit.

**Tests:** `test_exit_during_first_open` and `test_first_open_during_exit` in tests/regressions.
