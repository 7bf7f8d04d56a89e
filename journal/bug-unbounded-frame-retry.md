# A frame read could repeat without end

**Found by:** a model reading the code (snapshot/frame_store.cc). Not reproduced.

**Cause:** A cached block of a truncated object counts as holding a frame that ends after it. The read then neither
finds nor requests the frame.

**Fix:** After the second such attempt, the frame's blocks are dropped, so it is requested and the store's reply
reports the damage.

**Tests:** None: no run has produced such a block.
