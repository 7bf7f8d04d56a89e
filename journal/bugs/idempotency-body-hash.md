# A reused idempotency key got another body's success

**Found by:** a model testing the core, which searched for two inserts whose hashes have the same low 32 bits.

**Symptom:** the second body, with the first one's `Idempotency-Key`, got the first reply and was not saved.

**Cause:** the reply cache and the manifest's record kept only 32 bits of the body's hash.

**Fix:** both compare 64 bits. The record has no free bits that 0.4.0 ignores, so the high halves are a new field of `RequestLog`. Release 0.4.0 drops it when
it encodes the records again, and truncates the hash of a forwarded request. A missing half matches any, so a true repetition is always recognized.
Comparing 64 bits only in the cache was rejected: the record would then answer `PARTIALLY_SAVED`, which also claims a commit.

**Cost:** 4 bytes of manifest for each key, beside about 17. The record of a final error keeps 32 bits, so a collision there gets `IDEMPOTENCY_KEY_FAILED`,
which claims no commit.

**Tests:** `test_colliding_body_is_refused`, `test_key_is_repeated_beside_release_0_4_0`.
