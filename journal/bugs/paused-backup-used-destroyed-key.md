# A paused backup run made the next one destroy a live copy

Found by a model testing encryption. The other causes below were its leads, from reading the code.

**Symptom.** A run paused after it had read the source's ring. The name's keys were destroyed, the name was reused, and a second run ended. The
first run then rewrote the new copy with the destroyed key, which the third run removed.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The backup recorded a destruction only if it had the key, so an outdated run could add it | `KeyRing::MergeSourceRing` records every destroyed id in the update that adds the keys |
| A run read the source's manifest after its ring, and could copy a new database with the old keys | `CopyKeysOfManifest` merges again if the manifest's ring has changed. Otherwise it sends no request |
| A run removed the backup's current key | If a marked key is current, as 0.4.0 can have left it, the backup gets a random key first. An earlier key would let a paused rewrite undo that |
| A rewrite skipped an object after one reply with a damaged key id | An unknown id counts as a later rotation's only if the stored ring has it |
| A key that only the backup had survived each destruction | It is marked with the source's keys |

**Tests.** `test_paused_backup_leaves_reused_name_readable` and `test_backup_repairs_ring_whose_current_key_is_destroyed` in
`tests/regressions/keys/test_key_loss.py`, and `KeyRingTest`. `models/keys.pml` finds the first two causes with `MUTATE_OMIT_MARKS` and
`MUTATE_NO_MERGE_AFTER_MANIFEST`. It also passed once with three keys, in 61 million states. The damaged key id has no test.
