# A node of a23bdae exported two versions for one time

**Found by:** a model checking a cluster's record, once. While a node of a23bdae drained, a time selected version 54, and 7 s later version 59.

**Cause:** the first selection was an HTTP export of the present time, before any node was upgraded. a23bdae writes no
[barrier](../../docs/internals/protocol.md#selecting-a-time), so it omits the commits that are in flight. The drain has no part in it.

| Reader, beside an owner of a23bdae that gets SIGTERM | Times that later selected another version |
|---|---|
| A node of a23bdae | 47 of 129 |
| A node of this release | 0 of 92 |
| The CLI of this release | 0 of 51 |

**Open:** no code of this release runs in that selection, so no fix is possible here.

**Test:** `test_export_selects_time_beside_previous_release`. Its case `previous` is an expected failure.
