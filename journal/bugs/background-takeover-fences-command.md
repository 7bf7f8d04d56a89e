# A node's cleanup fenced a running script

Found by a model that tested the core: `core/cleanup_fences_running_script`.

**Symptom.** `sql` ended with `PARTIALLY_SAVED` beside a node without clients.

**Cause.** Cleanup recognized an active unleased writer only by `read_takeover_time`, which commands do not
set.

**Fix.** Automatic cleanup also leaves a database whose unleased owner has written within 10 s.

**Cost.** Such a cleanup waits for the next interval. A script that commits nothing for 10 s counts as idle.

**Test.** `test_cleanup_fences_running_script`.

## The takeover by a read

A query on the placement node fenced a running script in the same way. The same rule would withhold lease reads for 10 s
after every command. Instead, `sql` sets `read_takeover_time` in each commit that a later statement may follow with another,
as the extension does in every commit. The last write's commit clears it.

That time is a minute ahead, so a script that committed nothing for a minute was still fenced, and exited with 6. A flush during its last
transaction also cleared the time. Now only a commit ends the expectation of another one, and until then the command renews the time.

**Cost.** If a script fails, or its last write or pragma commits nothing, the node's reads each take a manifest request for up
to a minute, or until it writes. A script that commits nothing writes the manifest every 30 s, which takes a version number.

**Tests.** `test_read_fences_running_script`, `LeaseTest.ReadsDoNotFenceScriptDuringLongTransaction`.
