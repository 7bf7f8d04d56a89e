# A paused reader delayed each local write by 1 s

Found by a model testing the fixes.

**Symptom.** A process with `lease=on` was paused during [its read's takeover](local-read-replaces-writer.md). Each write of other
processes then took 1 s, also without a busy timeout.

**Cause.** `MachineLock::Acquire` measured `kReadTakeoverTimeout` from its own start.

**Fix.** The timeout counts from the takeover's start. The takeover locks one byte for each millisecond until then, and a writer tests that of the
current time. A first fix stored the start time in the shared memory object, where another reader's attempt renewed it.

**Cost.** One `fcntl` for each takeover.

**Test.** `test_paused_reader_delays_every_write`.
