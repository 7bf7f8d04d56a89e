# Calls of nodes ignored the system's certificate bundle, and could end a command with SIGPIPE

**Found by:** a model reading the code (net/tls_context.cc and cli/activity_commands.cc). Both were then reproduced.

**Symptom:** A node's certificate was refused if its authority was only in the system's bundle, as with
`SSL_CERT_FILE`. `queries` ended with SIGPIPE when a node closed the connection during the handshake.

**Cause:** Only the hashed certificate directory was loaded. OpenSSL writes without `MSG_NOSIGNAL`.

**Fix:** The bundle is loaded too. `queries` and `usage` ignore SIGPIPE while they call nodes.

**Cost:** Without `--tls-ca`, a node or one of these commands parses the bundle once at its start.

**Tests:** tests/regressions/test_peer_tls.py.
