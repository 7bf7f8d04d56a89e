# A test's read counted twice

**Found by:** CI. `test_repeated_requests_count_once` counted 14 rows instead of 7 once under ThreadSanitizer.

**Cause:** inferred from the code. SIGSTOP is asynchronous, so the node can finish and count the read, and stop before its reply. That is the
documented case of a double count. A node that runs the read only after it resumes sees the closed socket, and counts nothing.

**Fix:** the test waits until the node has stopped. Its requests and assertions are unchanged.
