# A node that gets no pool thread opens its port and hangs (open)

**Found by:** a model testing thread limits. On 6 CPUs with `RLIMIT_NPROC` 26, a node listens, replies to nothing and does not exit on SIGTERM.
It exits with an error at 25, and serves at 27.

**Cause, from the code:** `ThreadPool::ReserveThreads` ignores that it started no thread, and the node then listens.

**Not fixed:** the start should fail if the reserve is empty, which needs a result from `Runtime::ReserveThreads`. That was not attempted, and there is no test.
