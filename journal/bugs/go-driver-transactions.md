# libSQL's Go driver lost and repeated writes

**Found by:** a model testing clients, with the WebSocket driver of `libsql-client-go` at 9d5d30a. It found the last two rows in the driver's source.

The driver does not track the autocommit state. A node recognizes its socket by `hrana1` as the only subprotocol and Go's default `User-Agent`, and its
HTTP requests by their version header.

| Symptom | Cause | Fix |
|---|---|---|
| Over a WebSocket, the driver could not parse `1e999`, and `database/sql` ran the statement three times. | The text `Inf` depended on a header that a socket lacks. | The recognized socket gets it too. |
| After 2 of 6 kills of the entry node, one `db.Exec` was saved twice. | `websockets.go` returns `driver.ErrBadConn` after any failed read, also of a reply above 16 MiB. `database/sql` then repeats the statement, unless it is in a transaction. | DML outside a transaction gets `UNSUPPORTED` on that socket. A repetition equals a second call, so no node can detect it. |
| After a failed `COMMIT`, later writes succeeded in that transaction and were never saved. | `database/sql` sends no `ROLLBACK` then, and the socket's driver has no `ResetSession`. | The entry node closes the stream, and then the socket. |
| After an expired transaction, a pooled connection failed for 14 s. | The socket was closed only at the next ping. | It closes after the reply. |
| Over HTTP, the statements of a transaction committed by themselves after a failed call with several statements. | The driver appends a conditional `ROLLBACK` to that batch. | A step's error inside a transaction becomes an HTTP error, after which the driver stops using the stream. |
| A script above 20 MiB was committed despite failed statements. | The driver sends unconditional batches between `BEGIN` and `COMMIT`, and reads no step's error before the commit. | The same. |

**Cost:** a program with a `wss://` URL cannot write outside a transaction, even if the write is idempotent or runs on a `sql.Conn`. It can change the
scheme to `https://`. DDL is not refused, because its repetition fails or changes nothing. A transaction on that socket cannot repeat a failed `COMMIT`.
Another Go program that offers only `hrana1` gets the same rules, and can offer `hrana2` or set `User-Agent`.

Continuing the socket on a new stream was rejected, since a `sql.Conn` would lose its settings without an error. The finder's script for the failed
`COMMIT` does not reconnect as the pool does, so it now stops at the close code 1013.

A model that tested the fix found that it missed a script directly after `BEGIN` on the stream's own node: `DetachStream` had removed the baton of that empty
transaction before the check read it. The check now precedes that call, and the test runs with and without forwarding.

**Tests:** `test_go_driver.py` replays the driver's messages. The fixes were not run with the driver itself.
