# `@libsql/client` drops its own encryption keys

Found by models testing the clients and users' reports. Open.

**Symptom.** A replica with `encryptionKey` has plain files. Over a WebSocket, `remoteEncryptionKey` is ignored, whereas nodes
[refuse it over HTTP](ignored-request-options.md).

**Cause.** The client passes neither option on. Its requests equal those of a valid program without the option, so no node can refuse them.

**Tests.** Both are expected failures in `tests/regressions/keys/test_client_keys.py`. `test_client_sends_same_requests_with_key` compares the requests.
