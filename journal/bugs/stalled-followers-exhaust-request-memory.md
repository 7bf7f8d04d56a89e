# Stalled followers of large commits exhausted the request memory

Found by a model that tested the fix of [followers that did not read](stalled-followers-delay-others.md). Version
0.4.0 has it in another form: it disconnects the other follower at once.

**Symptom.** On a node with 1 GiB, 30 followers stalled in a commit of 6 MB in each of six databases. Another tenant's
follower then got its commit after 6 s, or was disconnected after 16 s. With 40 stalled followers, a query of 1 MB on
their database got `OVERLOADED`.

**Cause.** A stalled follower keeps up to 8 MiB, and only buffered responses could be reclaimed. Followers that waited for that memory also
held their turns.

**Fix.** Before a request is refused memory, followers whose send has waited for 1 s lose their connections, oldest first, if their database holds at
least as much as the request's (`MemoryBudget::RunReclaimableSend`). A follower takes its turn and its memory together.

Other streamed replies are not reclaimed. A first download cannot be resumed, so slow readers would keep ending each other's.

**Cost.** While memory is short, a follower that pauses for 1 s must reconnect, and reads its current commit again. Each chunk takes a mutex twice.

**Tests.** `test_stalled_followers_of_large_commits` and `MemoryBudgetTest.StalledSendYieldsOnlyToSmallerDatabase`.
