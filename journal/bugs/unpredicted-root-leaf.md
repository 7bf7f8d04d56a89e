# A join took a round for each small table that no row reached

Found by a model in the logs of a run on 200 nodes. Release 0.4.0 has it.

**Symptom.** About a tenth of the wakes of a five-table join on a 5 MB tenant with 180 tables took 3 or 4 rounds.

**Cause.** The interpreter skipped `IfEmpty`, which reads a table's root page. That page can be a leaf that is not embedded.

**Fix.** The interpreter predicts that page. [feed-join-parts.md](../feed-join-parts.md) has the numbers.

**Cost.** None: SQLite reads the page, unless an earlier table of the join is empty.

**Test.** `JoinTest.PredictsRootLeavesOfTablesThatNoRowReaches`.
