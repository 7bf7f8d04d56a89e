# Damaged replies made a forced import erase an encrypted database

**Found by:** a model testing the operator's tools: `damaged_replies_erase_encrypted_database`.

**Symptom:** after five replies for an intact manifest that were damaged in different ways, `import --force` replaced it by the tombstone of
a recovery. The history and the labels were lost.

**Cause:** `ReadConfirmedResponse` compared plaintext, and a block that fails authentication reads as zeros whatever its damage is.

**Fix:** such a reply carries the checksum of its ciphertext, which the comparison includes. Every confirmed read of an object uses that function.

**Cost:** none for an intact reply.

**Test:** `test_damaged_replies_erase_no_encrypted_database`.
