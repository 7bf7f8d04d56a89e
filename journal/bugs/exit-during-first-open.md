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

## A first open after OpenSSL's cleanup

Reproduced by a model from the known issues. It varied the order of the host's exit handler, its initialization of OpenSSL
and the extension's load, on HTTP, TLS and the embedded store, and raced 1,350 opens with an exit. One order crashed, every
time: a handler that the host registers before it initializes OpenSSL runs after `OPENSSL_cleanup`.

**Cause:** `OPENSSL_init_ssl` then fails, and the error's text was read from OpenSSL's freed tables. libcurl, which requests
a release from a node, used OpenSSL with no check.

**Fix:** Both first call `InitializeOpenSsl`, whose error uses no other function of OpenSSL. That open of an S3 store fails,
since OpenSSL cannot be initialized again. On the embedded store, the release is requested through the lease.

**Test:** `test_first_open_after_openssl_cleanup`.
