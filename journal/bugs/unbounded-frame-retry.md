# A frame read could repeat without end

**Found by:** a model reading the code (snapshot/frame_store.cc). No run of the programs has shown it.

**Cause:** A cached block of a truncated object counts as holding a frame that ends after it. The read then neither
finds nor requests the frame.

**Fix:** After the second such attempt, the frame's blocks are dropped, so it is requested and the store's reply
reports the damage.

**Tests:** `SnapshotTest.FrameIsFetchedIfItsCachedBlockIsTruncated` caches such a block, and hangs without the fix.
