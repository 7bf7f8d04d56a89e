# A new node needed minutes for its share

Found by a model that tested the core.

**Symptom.** With 800 active databases on one node, a second node had 196 of its 419 after the promised minute.

**Cause.** A node planned at most four handovers a second.

**Fix.** A plan has a tenth of the misplaced databases, at least 4 and at most 32. Handovers for overload keep their rate, which lets the load settle. The
same fleet now passes. A new node of a large fleet gets few databases from each peer, so its rate is unchanged.

**Cost.** Up to 32 databases of a node pause their writes at once, each for about four store requests. The upper limit leaves a share of over about 1,000
databases from one peer slower than a minute.

**Test.** `PlacementPolicyTest.NewNodeReceivesALargeShareWithinAMinute`, in simulated time. It replaces a timed test on real nodes, which moved 263 databases in 20 s with the fix and required 120.
