# A damaged upload was acknowledged

**Found by:** a model comparing the store client with its specifications. Reports:
`specs/damaged_upload_acknowledged`.

**Symptom:** A bit that flipped behind a TLS gateway made the database unreadable.

**Cause:** Over TLS, and without credentials, an upload had no digest.

**Fix:** The signature always covers the body's SHA-256. An unsigned upload has `Content-MD5`.

**Failed or rejected attempts:** `Content-MD5` for all uploads is simpler, but MD5 is slower than SHA-256 on CPUs with
SHA instructions.

**Cost:** One hash of each uploaded byte over TLS.

**Tests:** `test_damaged_upload_acknowledged` in tests/regressions.
