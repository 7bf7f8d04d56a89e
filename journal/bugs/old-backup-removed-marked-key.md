# A backup run of 0.4.0 removed a key that was only marked

Found by a model that tested the fix. The fix of [unfinished destructions](unfinished-key-destruction.md) caused it.

**Symptom.** `key destroy` failed before its purge, so the database stayed live. A run of 0.4.0 then made its copy unreadable.

**Cause.** A mark was an id in the ring's list of destroyed keys, all of which 0.4.0 removes from the destination.

**Fix.** The stored form of a mark is the complement of the id, which names no key. One reserved id for the whole ring was rejected, because it
would keep blocking the name after 0.4.0 has finished the destruction.

**Test.** `test_backup_by_0_4_0_keeps_marked_key`.
