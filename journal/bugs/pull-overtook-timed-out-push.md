# A pull overtook a push that had timed out

Found by a model that tested the fix of pushes (`timed_out_push_then_pull_repeats_it`). It is also in 0.4.0.

**Symptom.** A proxy timed a push out while the store refused its write. The program awaited `pull()`, the push committed, and the next `push()` saved its row again.

**Cause.** The pulled pages lacked the push, so the client numbered its changes again, in a higher `pull_gen`.

**Fix.** A pull with a token that can write first waits for the database's pushes that are running on its node, and gets `UNAVAILABLE` after 10 s. The script now ends with that refusal, because it
keeps the store failing until its pull has returned. A pull cannot cancel the push, whose manifest write may already be saved.

**Cost.** Such a pull also waits for the pushes of other replicas, because it names no client.

**Open.** The pull's node does not know of a push that runs on another node, or that has not arrived. The owner then gets the requests of a replica that has pushed, pulled and made the same changes again. Forwarding
each such pull to the owner would cover the first case, and was not built. A barrier would not, because the owner repeats its write after one.

**Tests.** `test_pull_after_timed_out_push_repeats_nothing`, whose case `delayed` is an expected failure.
