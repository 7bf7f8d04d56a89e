# An unanswered manifest write blocked its database after the fault

**Found by:** a model testing the cluster. The store held manifest writes for 17 s without closing their connections, and the database accepted no
write for 13 s more.

**Cause:** the timeout of an attempt doubles to 16 s, so that a slow store makes progress, and only one attempt was in flight.

**Fix:** the timeouts stay, but the next attempt starts after 4 s without a result, beside the earlier ones. The first result of any attempt counts.
All have the same bytes and condition, and an attempt that has timed out could always apply later, so the protocol has no new state. After an
overlap, as after any timeout, only a 200 or a 412 ends the write.

Limiting the timeout to 4 s would starve a store that needs 5 s. Leaving the earlier attempt unobserved would too, since the 412 of the later one
is as slow.

**Result:** the first write succeeded 1.6 s after the fault. With all writes held it took 2.3 s, and 3.5 s for a commit with uploads. One run each.

**Cost:** up to about four attempts of one write are in flight during such a fault. None on a store that replies within 4 s.

**Tests:** `test_write_resumes_after_unanswered_manifest_writes`, and three cases of `CommitTest` on a virtual clock.
