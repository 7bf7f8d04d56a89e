# A node's cleanup fenced a running script

Found by a model that tested the core: `core/cleanup_fences_running_script`.

**Symptom.** `sql` ended with `PARTIALLY_SAVED` beside a node without clients.

**Cause.** Cleanup recognized an active unleased writer only by `read_takeover_time`, which commands do not
set.

**Fix.** Automatic cleanup also leaves a database whose unleased owner has written within 10 s.

**Cost.** Such a cleanup waits for the next interval. A script that commits nothing for 10 s counts as idle.

**Test.** `test_cleanup_fences_running_script`.

## Open: the takeover by a read

A query on the placement node fences a running script in the same way. The same rule would withhold lease
reads for 10 s after every command. A fix needs the command to store whether more statements follow, which was
not built. The error states the saved commits. `test_read_fences_running_script` is an expected failure.
