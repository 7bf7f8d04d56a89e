# WebSocket, Hrana 1 and dumps

## Problem

Routing, admission, request ids and the rules for outcomes all belong to the pipeline request. A second
way to run SQL would have to repeat them, and to be simulated and fault-tested again.

## Translation

A node turns each WebSocket or `/v1` request into an `InternalRequest` to its own router, with the client's
token. Only the options marked as chosen were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where a socket's stream lives | A baton on the entry node, so a stream moves and fails over as over HTTP | A proxy of the socket to the owner, which would close it at every move |
| Stored SQL, which belongs to the socket | Inlined when a request arrives | Stored in each stream, which would make the owner hold every stream |
| Queued requests of one stream | One pipeline each | One pipeline for all: the outcome of a request would depend on packet timing |
| Replies | Slices of the pipeline's reply | Parsing up to 64 MiB again |
| Threads | One Asio loop, started by the first socket, and one thread for each running request | A thread for each socket. Beast's synchronous calls cannot continue after `EAGAIN`, so the HTTP server's epoll loop cannot drive them |

Clients send requests without waiting for replies. If one request of a transaction were refused before it
ran, a `COMMIT` behind it would save the rest. So any such refusal ends a held stream.

A dump runs each of its statements through `QueryRunner` on the entry node, with a row callback instead of
JSON. Paging through pipelines would need a seekable key for every table.

## Figures

One node on a busy machine, on loopback without TLS.

| Check | Result |
|---|---|
| The suite of `@libsql/client` 0.18.0 (`URL=ws://NODE/db/NAME/ SERVER=sqld npx jest client.test`) | 163 passed, 12 skipped by the suite, and 1 failed: embedded replicas, which nodes do not support |
| Median time of `execute()` for one warm row, in three alternating runs of 1,500 | WebSocket 1.1 to 1.6 ms, HTTP 1.9 to 2.4 ms |
| 5,000 idle sockets after `hello` | 5.6 kB of resident memory each, and no further thread |
