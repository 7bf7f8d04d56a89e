# A process crashed if it exited during a credential refresh

**Found by:** a model comparing the store client with its specifications. Reports:
`specs/exit_during_credential_refresh`, `specs/credential_expiration_offset`.

**Symptom:** SIGSEGV at exit. Valid credentials with a UTC offset counted as expired.

**Cause:** Nothing stopped the refresh thread before OpenSSL's exit handler. The time parser ignored the offset.

**Fix:** Closing or destroying the store cancels the refresh and waits for it. The parser applies the offset.

**Failed or rejected attempts:** `OPENSSL_INIT_NO_ATEXIT` has no effect if the host has initialized OpenSSL first.

**Cost:** An exit during a refresh takes up to 0.2 s longer, and 2 s if a name lookup blocks.

**Tests:** `test_credential_expiration_offset`, `test_exit_during_credential_refresh` in tests/regressions.
