# A libSQL replica's sync did not end, or was slow

Found by models in the [final check](../final-check.md) and while measuring [row feeds](../row-feed-rounds.md).

**Symptom.** Through a node other than the owner, a sync never ended during ten commits a second of 80 pages. Through archived commits, it got 128 pages in 0.3 to 0.7 s.

**Cause.** The client stops only when a request finds no further commit, and each request first read the manifest. Each one also read the archive's nodes again.

**Fix.** A node forwards `/sync` to the owner that it knows, which needs no read. The request carries the token's issue time, and is a `POST`: release 0.4.0 would ignore that time, and
refuses the method. After any failure the node answers itself. Readers of commits keep the archive's nodes in the memory cache, in the class of scanned data.

**Rejected by reasoning.** Answering a continued sync from the manifest of its first request. Behind a proxy, that request equals the first one of another replica's sync, which must see every acknowledged commit.

**Cost.** The owner serves all of its database's syncs. A paused owner delays a request by 450 ms until it is suspected. A client that is slower than the writers still never finds the end,
and neither does one whose database is written by the extension faster than a node reads the manifest.

**Tests.** `test_libsql_sync_ends_during_writes`, and `test_replica_sync_requests.py`, in which 37 requests read 311 objects before the fix.
