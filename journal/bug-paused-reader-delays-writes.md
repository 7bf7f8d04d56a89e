# A paused reader delayed each local write by 1 s

Found by a model testing the fixes.

**Symptom.** A process with `lease=on` was paused during [its read's takeover](bug-local-read-replaces-writer.md). Each write of other
processes then took 1 s, also without a busy timeout.

**Cause.** `MachineLock::Acquire` measured `kReadTakeoverTimeout` from its own start.

**Fix.** The takeover stores its start time in the shared memory object, and the timeout counts from it.

**Cost.** One `pwrite` for each takeover, and up to 128 KiB of shared memory.

**Test.** `test_paused_reader_delays_every_write`.
