# A refused backup run marked the key of the copy that it kept

Found by a model that tested the fix of [keys of recovered databases](backup-kept-key-of-recovered-database.md), which caused it.
No release had it.

**Symptom.** A database lost its ring and manifest, and its name was created again and destroyed. The next backup run refused to
replace the old copy, but marked its key. After a recovery from that backup and a delete, `create` demanded `key destroy`.

**Cause.** The merge of the rings, which precedes the copy, marked each earlier key that the source lacks when it saw a new
destroyed id.

**Fix.** The merge copies only the source's own marks, in the order that `models/keys.pml` checks. After a successful copy, a
run also removes the keys that precede the source's first live key, if the source has ever destroyed one. That needs no stored
state, so a forced run after a refused or interrupted one still removes them.

**Cost.** None.

**Tests.** `test_refused_backup_marks_no_key_of_its_copy`, `test_destruction_reaches_key_from_before_a_recovery` and
`KeyRingTest.DestructionReachesAKeyThatOnlyTheBackupHas`.
