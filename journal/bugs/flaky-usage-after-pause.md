# A test's read counted twice

**Found by:** CI. `test_repeated_requests_count_once` counted 14 rows instead of 7 once under ThreadSanitizer.

**Cause:** inferred from the code. SIGSTOP is asynchronous, so the node can finish and count the read, and stop before its reply. That is the
documented case of a double count. A node that runs the read only after it resumes sees the closed socket, and counts nothing.

**Fix:** the test waits until the node has stopped. Its requests and assertions are unchanged.

**That was incomplete.** CI counted 14 rows again. In 48 runs each on busy CPUs, 0.4.0 failed twice and d2bfff6a never. The likely cause: the resumed node can finish the read
before it notices that its sender has abandoned it. That is an open bug, with the expected failure `test_resumed_node_counts_no_abandoned_read`, which has the earlier sequence.
`test_repeated_requests_count_once` now sends its write first, so only the write waits on the paused node. No other model has reviewed that change.
