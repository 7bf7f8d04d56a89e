# A cold row feed waited for each leaf, long row and commit

Found by a model that tested limits. Release 0.4.0 has it too.

**Symptom.** After an `UPDATE` or `DELETE` of many rows, a feed on a node without those pages took 39 s for 4.5 MB, and sent
nothing meanwhile. A search for the same mistake found it for long rows in many tables or commits, for series of large
commits, and in `coldpage verify`, which sent a request for each page of a log.

**Cause.** The comparison read each changed page whose parent was unchanged, one at a time, only to learn that it is a leaf.
The other cases also ran dependent reads for one table, commit or page before they started on the next.

**Fix.** A page's depth gives its type, and the other reads share their rounds. [row-feed-rounds.md](../row-feed-rounds.md) has
the design, the numbers and the costs.

**Tests.** `test_row_feed_reads_changed_leaves_together` and `test_verify_reads_logged_pages_together`.
