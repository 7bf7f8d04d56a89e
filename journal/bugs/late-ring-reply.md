# A late reply made a node encrypt with a destroyed key

Found by a model testing encryption.

**Symptom.** After `key destroy` and a reuse of the name, a node acknowledged a commit that nothing could decrypt. One reply to an earlier read
of the ring had arrived 9 s late.

**Cause.** `KeyRingCache` ordered replies by the version of its entry, and an erasure or eviction removed that version. `UpdateRing` also inserted
its result as the newest one, however long it had paused.

**Fix.** Each request takes a sequence number, and each slot of the cache keeps the number of its last change, also when it is erased. Evicted slots
share one upper bound. A reply to an earlier request is never inserted: its caller gets the cached ring, or repeats the request.

**Cost.** One more ring request if an erasure or a newer ring overlaps a read.

**Tests.** `KeyRotationTest.LateRingReplyMakesNoDestroyedKeyCurrent`, `KeyRingCacheTest`, and `MUTATE_INSERT_LATE_REPLY` in `models/keys.pml`.
