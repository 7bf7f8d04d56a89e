# Nodes ignored query parameters and a client's encryption key

Found by a model that tested the clients.

**Symptom.** `GET /db/NAME/dump?version=LABEL` returned the current rows. A row that was written with `remoteEncryptionKey` was stored in
clear text, and could be read without the key.

**Cause.** Each admin handler checked its own parameters, and the other endpoints checked none. Unknown header fields are ignored, as HTTP requires.

**Fix.** `CheckRequestOptions` precedes every endpoint except `/health`, and has the only table of parameters. These are the options that the clients send:

| Option | Decision |
|---|---|
| `x-turso-encryption-key` | Refused. The WebSocket client of `@libsql/client` drops the key without sending it, so no node can refuse that. |
| `x-namespace`, `x-namespace-bin`, which select a database in libSQL's server | Refused, unless the first one names the database of the URL |
| `authToken` and `tls` in a URL | `@libsql/client` removes them before it sends a request |
| `replication_index` in a statement | Accepted: it asks for a version at least that recent, and a node reads the current one |

The first version also checked `/health`. A monitor or load balancer that adds a parameter to bypass caches then saw every upgraded node as failed,
while no parameter can make that reply wrong.

**Cost.** The check precedes authentication, so an admin request with an unknown parameter gets 400 without a token too, and is not logged as an action.

**Tests.** `tests/clients/test_request_options.py`.
