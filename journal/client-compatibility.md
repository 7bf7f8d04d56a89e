# Checking clients, packages and operation

## Problem

Tests written together with the server share its reading of the protocol, and tests in the checkout
do not show that an installed copy works.

## Checks

| Check | Result |
|---|---|
| The suite of `@libsql/client` 0.17.4 (`URL=http://NODE/db/NAME/ SERVER=test_v2 npx jest client.test` in its own repository), on three nodes | 140 passed, none failed, 12 skipped by the suite itself (WebSocket, Hrana 3, replicas, raw error codes) |
| better-sqlite3 12.11.1 | Crashed on a null API routine; fixed. It needs `SQLITE_USE_URI=1` |
| The dashboard's and the alerts' 41 expressions, on Prometheus 2.34 scraping three nodes | All parse. Only the alerts and the two error series were empty. Not rendered in Grafana |
| Three nodes replaced one at a time by a later build, under writes | 4,317 commits, no error, every count right |
| The systemd unit | Passes `systemd-analyze verify`, and a test runs its command line. Not run under systemd |
| A SQL script saved in 20 variants | With CR line ends, a leading comment swallowed the script, which then succeeded. A script with no statement is now an error |

## Values in the Go and Rust clients

Blobs have no padding, HTTP errors have the field `error`, and an infinity is text for these two
clients. `tests/clients/test_wire_format.py` asserts each form.

The JavaScript client accepts padded base64, so its suite had hidden the difference from sqld.
`tursodatabase/libsql-client-go` at 9d5d30a was run with Go 1.26.3 against one node
(`LIBSQL_TEST_HTTP_DB_URL=http://NODE/db/NAME/ go test ./tests/http` in its own repository), with one
added test that sends and reads back edge values.

| Check | 0.1.0 | Now |
|---|---|---|
| The client's own 14 tests | Pass | Pass |
| Blobs of 0 to 7 bytes | NULL for 1, 2, 4, 5 and 7 | Right |
| `SELECT 1e999, -1e999` into `float64` | The query fails | Right |
| The message of a 404 | Empty | Right |
| Extreme integers and floats, -0.0, text with NUL | Right | Right |

The Rust client, which the Python package `libsql` wraps, was read and not run. Its
`libsql-hrana/src/proto.rs` declares a float as a plain `f64`.

| Form of an infinity | JavaScript | Go | Rust |
|---|---|---|---|
| `1e999` | Right | The query fails | The query fails |
| A float with the value `null`, which follows from sqld's serializer | Not a number | NULL, with no error | The query fails |
| The largest finite float | Wrong | Wrong | Wrong |
| The text `Inf` | A string | Right after `Scan` | A string |

No form suits all three. The Go and Rust clients name themselves in `x-libsql-client-version`, so they
get the last form, and all others the first.

## Retention settings of short-lived writers

Writing the operation guide showed a loss under default settings. Every manifest write expires
restore points by its writer's window, so one `coldpage sql --all` would have cut a fleet's 30 days
of history to 7.

| Option | Result |
|---|---|
| Tell operators to pass the flag everywhere | One omission loses history; the extension has no such flag |
| One settings object for the store | A request in every short-lived process |
| Record a window above the default in the manifest | Chosen: no request, and no bytes at the default |
