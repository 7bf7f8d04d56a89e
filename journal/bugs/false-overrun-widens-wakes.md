# One plan made the fleet request all parts for a week

Found by a model in the logs of a run on 200 nodes. Release 0.4.0 has it.

**Symptom.** From one moment on, round 1 of a feed join on 600 MB fetched 46 objects instead of 15 to 17, on every node.

**Cause.** `SectionRecorder` took absent rows of a tree for an overrun if any one of its sections had the key's part
requested. A tenant that hydrates can have that part, and lack the part of another section.

**Fix.** A plan that found any part for its key unavailable records no overrun.

**Cost.** The next statements of a tenant no longer find all parts loaded. [feed-join-parts.md](../feed-join-parts.md) has the numbers.

**Test.** `FirstRoundTest.PlanWithThePartOfAnotherKeyDoesNotWidenLaterWakes`.
