# `fork` deadlocked during a read's takeover

**Found by** a CI run, in which `test_child_inherits_lease` timed out. It then hung in 4 of 200 runs.

**Cause.** b856b96 made a background thread open and close the machine lock's descriptor. That thread holds a `ForkGuard` and
then locks the descriptor set. `fork` locked them in the opposite order, through two `pthread_atfork` handlers.

**Fix.** The second lock handler is deleted, and the set changes only inside a `ForkGuard`. That test then passed 200 of 200 runs.
There was no other attempt. The cost is one read lock for each open and close of the descriptor.

**Test.** `test_fork_during_read_takeover`, which fails in 3 of 20 runs without the fix.
