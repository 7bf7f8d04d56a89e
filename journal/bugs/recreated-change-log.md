# A recreated change log continued the lost one

Found by a model that tested the [validation of owners](restarted-manifest.md). Release 0.4.0 has it too.

**Symptom.** A lost name was created again while `preload/changes` was missing. Its owner served the lost rows for over 70 s.

**Cause.** A writer stores no name without that log, since a node that finds a gap in it validates all its databases. But each new log
started at sequence number 0, so a node that had read no more names than the new log held saw no gap.

**Fix.** A new change log starts at the Unix time in microseconds. Every follower then sees a gap, whichever node has created the log, and
so does a follower of 0.4.0. A random start would do that too, but if it were lower, the preload would trust the shards of an older listing.
Storing the name without a log would leave pending objects in each store that has no node, and miss those that were lost with the log.

**Cost.** Up to 7 bytes in the log. A node of 0.4.0 still creates a log that starts at 0.

**Test.** `test_owner_notices_creation_without_change_log`.
