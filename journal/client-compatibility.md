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

## Retention settings of short-lived writers

Writing the operation guide showed a loss under default settings. Every manifest write expires
restore points by its writer's window, so one `coldpage sql --all` would have cut a fleet's 30 days
of history to 7.

| Option | Result |
|---|---|
| Tell operators to pass the flag everywhere | One omission loses history; the extension has no such flag |
| One settings object for the store | A request in every short-lived process |
| Record a window above the default in the manifest | Chosen: no request, and no bytes at the default |
