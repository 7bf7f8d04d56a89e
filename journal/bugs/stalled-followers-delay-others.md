# Followers that did not read delayed all others

Found by a model that tested the fix of [uncounted memory](uncounted-request-memory.md). No release had it.

**Symptom.** Twelve followers stopped reading during a commit of 1 MB. Other followers, also of other databases, then got
each commit after 10 s.

**Cause.** Followers take turns within a part of the request memory, at 8 MiB each, and kept their turn while a send
blocked.

**Fix.** During a send, `HistoryRequest::RunSend` gives up the turn, and reduces the follower's charge to both images of
the pages that its commit has changed. It takes the turn back without a wait, and the memory with one.

**Cost.** Followers that stall in a commit above 4 MiB still hold 8 MiB each of their database's share, since they can be
using it.

**Tests.** `test_stalled_followers_delay_no_other`.
