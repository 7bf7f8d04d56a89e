# A paused `key destroy` erased the name's next database

Found by a model testing the operator's tools.

**Symptom.** The command paused after its first purge. The operator repeated it until it succeeded, and reused the name. The first command then
purged the new database, and exited with 0.

**Cause.** Its second purge had no condition.

**Fix.** A run remembers [the oldest key](overlapping-key-destructions.md) at its start. Each update of the ring that marks keys, and each purge after its read of the manifest,
requires that the ring still has that key. While it does, [its mark blocks every creation](unfinished-key-destruction.md). A run that finds the key
destroyed succeeds without another change.

The tester's script pauses at the first write of the ring, which now precedes the first purge. So it stops at its own precondition.

**Test.** `test_paused_destruction_keeps_later_database`, with a pause at each of five writes.
