# On a slow store, a lease's renewals made every write of a contender fail

**Found by:** a model testing the [revocation delay of a slow store](../store-outages.md), before its release.

**Symptom:** At 1 s a request, `coldpage sql` could fail with `BUSY` on a running node's database, where 0.3.0 succeeded. In virtual time, a revocation of a
running holder failed after 64 s in 8 of 10 phases. At 1.5 s it failed in 4, and at 1.9 s in 7.

**Cause:** The holder renewed its lease every 2 s. A contender writes one request after its read, and repeats both after a 412. At 1 s a request, its
attempts had the period of the renewals, so a contender that lost once lost every time. Near 2 s, hardly any attempt fitted between two renewals.

**Fix:** The interval is at least three times the latency of the holder's last write. At equal latencies, the second attempt then succeeds.
The holder must leave this gap, since contenders of 0.3.0 cannot change.

**Cost:** Lease reads have no gaps up to 1 s a request, instead of 2 s. By calculation, they cover 57% of the time at 1.5 s, and 34% at 2 s.
A third of the first attempts still fail, which costs two requests.

**Test:** `PolledLeaseTest.RenewalsOnASlowStoreDoNotStarveARevocation`.
