# A stalled key store exhausted a node's descriptors

Found by a model testing encryption.

**Symptom.** While the key store gave no reply, each write opened a connection to it, until the node accepted no clients.

**Cause and fix.** Each write started a refresh while its ring was older than 2 s. A process now has at most one refresh for each ring, and 64 in all.

**Test.** `KeyRotationTest.StalledKeyStoreGetsOneRefreshForEachRing`.
