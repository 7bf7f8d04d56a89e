# Streams on a node of a23bdae starved the writes of an upgraded node

**Found by:** a model checking a cluster's record, on a16b310. Without any fault, plain writes waited for 11 s and got `FENCED`: 9 of 70, and 15 of 61.
68d8f78 fails too.

**Cause:** on a23bdae, each write of a stream with a setting requests a release. That request arrives as soon as the upgraded node has saved its
takeover, so only the first write in its queue ran. The others were routed again and queued in a random order, until the routing timeout of 10 s.

**Fix:** a write that was queued before the takeover was saved keeps its position during the first 3 s of the next release, unless the node drains or an
operator's change preempts it. Its request then gets the usual 3 s to finish, so that the release does not separate its commits.

| Period in which such writes start | Six transaction clients: longest write | `FENCED` |
|---|---|---|
| None | 11.2 and 11.5 s | 9 and 15 |
| 2 s | 5.1 to 8.0 s in 5 runs | 0 |
| 3 s | 4.7 to 5.2 s in 4 runs | 0 |

**Cost:** a release that is requested directly after a takeover takes up to 3 s longer, also for a command or an extension.
A model testing the fix measured 5 s instead of 2 s for a CLI write beside 12 clients with slow transactions.

**Open:** a queue of more than 3 s is still reordered. With 12 transaction clients, 1 of 136 writes got `FENCED`
(`test_streams_of_previous_release_starve_long_queue`, an expected failure). An unlimited period was not tried: the requester's timeout of 10 s
would then fail its write instead. The model testing the fix also saw `FENCED` without any old node, beside repeated CLI or extension writes and those 12 clients.

**Test:** `test_streams_of_previous_release_starve_writes`.
