# The planner kept the frames of a large index in memory

Found by a model that tested limits as a user.

**Symptom.** A join on a `WITHOUT ROWID` table of 1.1 GB took a node with `--memory-limit 256MiB` to 937 to 1,541 MiB.

**Cause.** `PageReader` charged 4 KiB for a page that it kept, but the page held the buffer of all frames that were decompressed with it. A walk of a
tree had a limit of steps, and none of memory.

**Fix.** The reader keeps a copy of the page, and 40 MiB of pages exhaust the pass. The peak is 202 to 235 MiB.

**Tests.** `WorkLimitTest.KeptPageDoesNotHoldTheBufferOfItsFrame` and `WalkOfATreeEndsAtTheMemoryLimit`.

**Cost.** One copy of each page that a plan reads. `prefetch-report` shows no change of planning time beyond its noise.
