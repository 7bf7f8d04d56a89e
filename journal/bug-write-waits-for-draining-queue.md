# A write waits for the whole queue of a draining owner (open)

**Found by:** the fault test, on e340ee7: two first writes after a SIGTERM took 6.3 and 8.2 s, against a limit of 6 s.

**Cause:** a draining owner serves every deferred transaction that is already queued, so that SIGTERM
[fails none](bug-sigterm-fails-requests.md). Each can take a second. New writes go to the successor and wait for the release, whereas
on the owner a write waits for one such transaction at most. 68d8f78 releases earlier, and passes the test.

**Not tried:** routing the transactions that have not yet read to the successor. Their streams can move, but a request with a baton
cannot be restarted after it has reached the queue.

**Test:** `test_write_waits_for_queue_of_draining_owner`, an expected failure.
