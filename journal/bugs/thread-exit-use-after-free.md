# A commit in a host's destructor used freed memory

Found by a model testing the extension. Report: `extension/use_after_free_at_thread_exit`.

**Symptom.** A C++ host ran `COMMIT` in the destructor of a `thread_local` object. Most runs crashed, and
the others stored an unreadable version. In a static object's destructor, the host crashed or hung.

**Cause.** The zstd contexts, the last error and its text were `thread_local` objects. They were created
after the host's object, and so were destroyed before it.

**Fix.** `GetThreadInstance` keeps them under pthread keys, whose destructors run after those of C++, and
creates an instance again if it is used later still. The library no longer imports `__cxa_thread_atexit`.
Two static regular expressions are never destroyed.

That alone left the static case waiting for over 10 s: the library's `atexit` handler had already closed
the store. It must run before OpenSSL's own handler, so it cannot be postponed. Such a commit now fails at
once, as not saved.

**Cost.** Four pthread keys. A static object that is older than the first open cannot commit in its
destructor. Another model reported that as a bug, and `test_commit_in_static_destructor_fails` is an expected failure.

**Test.** `test_use_after_free_at_thread_exit`.
