# Public keys verified more tokens than they should

Found by a model comparing the code with specifications: `specs/emptied_key_file_keeps_key`, and two findings by reading.

**Symptom.** The last key of a `--jwt-public-key` file stayed valid after its removal. Any customer of a provider with a
shared key set could get an accepted token, if it could set the claims. A key whose `key_ops` lacks `verify` was used.

**Cause.** An empty set counted as a failed read, which keeps the earlier keys. `iss` and `key_ops` were never read.

**Fix.** A well-formed set without keys is accepted after the start. Without `--jwt-issuer`, a token of `--jwks-url` has
no `iss`, or one below which that URL lies, so that the key set is the issuer's own. With the option, every token of a public
key needs a listed issuer. Requiring the option would have stopped every node with `--jwks-url`, and an optional check
would have left the default unsafe.

**Cost.** A deployment whose provider keeps its key set elsewhere needs the option. An issuer that is itself shared by
customers still needs an `aud` that only the operator can request.

**Tests.** `test_issuer_of_shared_key_set`, `test_key_needs_verify_operation` and `test_removed_key_ends_its_requests` in
`tests/cluster/test_public_key_tokens.py`.
