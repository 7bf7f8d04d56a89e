# Repeated cleanups delayed those of other databases

**Found by** the fault test's upgrade from a23bdae on bf0f6bb. Two deleted forks kept their objects beyond its 60 s, and lost them
seconds later. Three earlier runs had needed 50 to 58 s.

**Cause.** The store's log shows markers that were processed over a minute after their due time, and many of one database.
Each marker had a whole cleanup of its own, and a node runs four at a time.

**Fix.** One cleanup serves all due markers of its database in a page of the listing. There was no other attempt.

**Cost.** Those markers are deleted one after another.

**Test.** `test_due_markers_share_one_cleanup`.
