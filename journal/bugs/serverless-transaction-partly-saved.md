# Turso's serverless driver saved the rest of a failed transaction

Found by a model that tested the clients, with `@tursodatabase/serverless` 1.4.1.

**Symptom.** `transactionAsync()` was rejected, but the statements that its callback had queued with `Promise.all` were saved. The
triggers were an idle timeout, a limit, a failed owner, a refused request, `OR ROLLBACK` and `RAISE(ROLLBACK)`. The deprecated
`transaction()` also threw the error of its `ROLLBACK` instead of the cause.

**Cause.** After any status other than 2xx, a transport error or its own timeout, the driver sets its baton to null and assumes autocommit mode.
It does that for pipelines and cursors. Its queue continues, so each later statement starts a stream and commits. After a rollback by the SQL, the
stream itself is in autocommit mode. `@libsql/client` closes its stream after an error, and the native package keeps its baton, so both need HTTP errors.

**Fix.** While the driver can assume a transaction, it gets no HTTP error, and its transaction ends only by its own statement.

| Part | Where |
|---|---|
| The batons of its transactions have a marker. | `EncodePipelineResponse` |
| An HTTP error for such a baton becomes a statement error with an aborted baton, after the stream was closed. This needs no parsed request, so it includes 401, 413 and 503. | `ClientConnection::StartResponse` |
| Every node answers an aborted baton with `STREAM_EXPIRED`, without state or routing. `ROLLBACK` and `BEGIN` reset it, by the code that does so for the native package. | `expired_baton.cc` |
| After a rollback by the SQL, the stream keeps its settings and refuses writes, as on Hrana 2. It reports a transaction until `ROLLBACK`, which succeeds. | `pipeline_executor.cc` |

**Recognizing the driver.** It sends no header of its own, and `User-Agent` depends on the runtime. Its cursors end with `SELECT 1` under the condition
`is_autocommit`. Its pipelines are one `sequence`, `batch` or `describe`, and `get_autocommit`. The manual recommends that last request to every client of `/v3`,
and those expect HTTP errors and SQLite's autocommit state, as the session test does. So a pipeline counts only if it also has the driver's exact bytes, without white space.
Another client with the same bytes gets more errors, and none that is false. Rejected by argument: this behavior for all of `/v3`, which changes every documented status.

**Cost.** A proxy's metrics see these errors with status 200. After an error, a program that sends neither `ROLLBACK` nor `BEGIN` keeps failing,
while `inTransaction` is true. A node of 0.3.0 adds no marker and converts no error, so the bug remains until all nodes are upgraded.

**Tests.** `test_failed_transactions.py` also runs the faults with `@libsql/client`, over HTTP and WebSocket. `serverless.test.js` has ordinary use.

## Earlier versions of the driver

A model that tested the fix ran the same faults with 1.4.0, 1.2.3 and 1.1.3. Version 1.2.3 still saved statements, because its cursors have no probe, and
their replies lost the marker. Now each cursor with a marked baton is the driver's. Versions before 1.4 also need a URL without a trailing slash.

**Open.** Version 1.1.3 never requests the autocommit state. Its `BEGIN` is a plain `sequence`, as any client of `/v3` can send, so recognizing it would change
the documented statuses for those. Version 1.2.3 is not recognized either if it sends `BEGIN` in a cursor. `test_serverless_driver_1_1_is_recognized` is an expected failure.

## The driver gets no reply from a node

After a proxy's error, a lost connection or its `queryTimeout`, the driver's next request equals the first one of a new connection, except for its URL:
it keeps the last `base_url`, which must be absolute.

**Fix.** If a request states the database's URL in `Coldpage-Database-Url`, the entry node sets `base_url` to that URL plus `/transaction` until the transaction
ends. There, a missing baton counts as the aborted one. The packaged HAProxy adds the header when it terminates TLS. The driver assumes autocommit mode after the loss, so it
wraps a queued batch in `BEGIN` and `COMMIT`. That reset the aborted baton, so only a `BEGIN` without other statements does that now.

**Second fix.** A model testing the first stated another database's URL, as one header object for several connections does. The transaction failed, and the
connection's later writes were saved in that other database. A malformed URL broke the connection without naming the header. Both are now refused before `BEGIN`
(`test_stated_url_redirects_no_write`, `test_stated_url_is_validated`). A URL that does not end in `/db/NAME` cannot be checked.

**Cost.** If the `ROLLBACK` of a shared connection is lost too, or is not sent after a lost `COMMIT`, its statements fail until the next `ROLLBACK` or `BEGIN`.
A proxy cannot map `/db/A` to `/db/B` for a client that states the first URL.

In 0.4.0, the loss remained without the header. These sources of the URL had been rejected by argument:

| Source | Why it is a guess |
|---|---|
| `Host` on a plain listener, or `X-Forwarded-Proto: http` | A TCP proxy in front can terminate TLS, and adds no header. The client would send its token without TLS. |
| `Host` with the node's own TLS or `X-Forwarded-Proto: https` | A proxy can have replaced the host, dropped its port or rewritten the path. Each transaction would then fail, and send its token to another URL. |
| `Host` of a request without a token | Such a node accepts only its own or a loopback host, so a proxy has to replace it. |

Each would also need a second rule for a rolling upgrade, since a node of 0.3.0 answers the transaction's URL with 404. An option of the node would state the same as the
header, but for only one URL and path layout.

**Tests.** `test_killed_entry_node_behind_haproxy_saves_nothing` and `test_missing_reply_with_stated_url_saves_nothing`.

**Third fix.** The default must be safe, so a transaction without the header is refused. The refusal has the aborted baton, since the transaction's statements can
already be queued. Only a request whose `Host` is a loopback host with the node's port, and which has no `X-Forwarded-For`, runs as in 0.4.0, without any `base_url`.

**Failed attempt.** The first version derived the URL from `Host` wherever that had TLS or was a loopback host. A model that tested the fix found four bugs that it had caused:

| Symptom | Cause | Fix |
|---|---|---|
| Behind a gateway for `/db/` and `/staging/db/`, a staging connection sent its token to production, and later wrote there. | The gateway removed the prefix without reporting that. | No URL is derived. A hash of the store in the path was rejected, since the token would still leave. |
| Behind nginx's defaults, clients moved to their own loopback address. | That request equals a local one. | The same |
| Beside nodes of 0.4.0, 17 of 160 connections kept getting `STREAM_EXPIRED` after an ordinary limit. | Such a node ended the transaction, and did not move the driver back from the derived URL. | The same. Both releases move it only for the header. |
| A second queued transaction after the refusal saved its write. | `BEGIN` reset the aborted baton. | Without a URL, `BEGIN` is refused on that baton too. |

| Safe program that now fails | Way forward |
|---|---|
| It awaits each statement, and uses another machine, a proxy or a container's remapped port. It gets `UNSUPPORTED`. | Set the header in `requestHeaders` or the proxy. |
| The same with the compatibility layer, which has no queue. Its `BEGIN IMMEDIATE` has the driver's bytes. | Set the header in the proxy, or use `@libsql/client`. |
| Another client sends `BEGIN` with the driver's bytes on such a path. | Send `BEGIN` in an `execute` request. |

Returning to 0.4.0's behavior would keep those programs working, but lets a lost request split any transaction under default settings.

**Open.** A lost reply still splits an exempt transaction, also behind nginx's defaults on the node's machine (`test_serverless_request_is_lost_in_proxy[replaced]`).
A program that queues statements behind a refused `BEGIN`, and also loses a reply, loses the aborted baton. The driver's transaction functions await `BEGIN`.

A model that tested the fix found that it had weakened `test_serverless_request_is_lost_in_proxy`: `[kept]` is refused at `BEGIN`, so it lost no request, and both cases
accepted any error. They now assert the refusal or the proxy's 502, and that only a later write is saved.

**Tests.** `test_url_is_never_derived`, `test_transaction_without_url_saves_nothing`, `test_transaction_ends_on_release_0_4_0`.

## A statement that is queued after the ROLLBACK

With `Promise.all` over functions that each await several statements, one can queue a statement after the driver's `ROLLBACK`. In a trial, it committed after an ordinary SQL error.
This entry said that a connection that writes after its `ROLLBACK` on purpose sends the same requests. A model that tested the argument showed that it holds only for the
deprecated `transaction()`. `transactionAsync()` opens its own stream, so its `BEGIN` has a null baton, and it sends `close` beside the late write.

A node could therefore mark a stream that starts with a lone `BEGIN`, and refuse its writes after `ROLLBACK`. That was not built:

- A shared connection whose first call is a failed transaction starts in the same way. That is the usual life of a connection in a serverless function, whose
  error handler would then be unable to write. Only the `close` tells them apart, and it races with the late write, so a node would have to delay that write by a guess.
- A deferred `BEGIN` moves to the owner in a stateless baton, and 0.4.0 rejects one with a further field. The mark would need a new form of baton, and a rule for the upgrade.

`test_serverless_statement_is_queued_after_rollback` is an expected failure.

## Settings in the URL

After a lost reply, the driver continues without its settings. The known issues said that its next request equals that of a new connection. A model refuted that with a
proxy: the driver keeps `base_url`, so after a reply with `/settings`, the request without a baton arrives there. The native package keeps that URL across `close` too.

It was not built. A node of 0.4.0 answers that path with 404, so during a rolling upgrade every connection with a setting would fail at such a node, without any fault.
A transaction on such a connection needs a third URL, for both facts. And it works only with `Coldpage-Database-Url`, which the native package cannot send.
It becomes practical once no supported release lacks the path. `test_serverless_driver_keeps_state_without_reply` and `test_native_pragma_ends_after_one_write` are expected failures.

## The aborted baton and the other clients

| Case | Result |
|---|---|
| The native package's `ROLLBACK` is lost in a proxy | No node sees a failure, so none issues that baton. The [requests are equal](native-transaction-outlives-entry-node.md) to those of a transaction that continues. |
| A proxy refuses a request, and the client sends `COMMIT` with the same baton | The same: the node receives exactly the requests of a transaction without that statement. |
| Malformed framing hides the baton | The node cannot tell which stream the request was for, and [must not end all of them](stream-open-after-http-error.md). This driver's framing is that of `fetch`. |
| The native package's `PRAGMA foreign_keys=OFF` ends at its next `close` | In a trial, a proxy added a baton to the reply of `close`, and the next request had none. An absolute `base_url` did outlast the `close`, and a relative one failed with "client requires absolute-form URIs". It would need the header, and a second URL that carries the setting, so it stays open. |
