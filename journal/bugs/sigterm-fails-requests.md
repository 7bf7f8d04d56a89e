# SIGTERM failed requests that fit in the drain timeout

Found by the fault test (fault 27 of [fault-test.md](../fault-test.md)), and by models that tested the core and checked
recorded histories.

| Report | Cause | Fix |
|---|---|---|
| `history/sigterm_fails_admin_requests`: signups and uploads got `OVERLOADED`. | The engine shut down once no query ran. | It runs until `--drain-time` has passed and the admin requests have ended. |
| `history/sigterm_fails_waiting_write`: `SQLITE_BUSY` after 10 s. | The successor waited only for the takeover timeout. | On a node, the writer lock's timeout applies. |
| `core/sigterm_interrupts_script`: `PARTIALLY_SAVED`. | A release gave running requests 3 s. | During a drain it waits for them. |
| `known/sigterm_fails_deferred_transaction`: `SQLITE_BUSY`. | Two nodes queued the database's transactions independently. | A queued transaction's first read waits for a draining owner's release, and that release waits for the owner's queue. |

The first read waits only if a probe shows that the owner runs and does not serve, so it does not wait for a failover.
A first version waited for the writer lock's timeout. The session test, which runs all streams on one thread, then lost the
awaited transaction to its idle timeout. The wait now has the queue's limit.
The fault test no longer allows `SQLITE_BUSY` at a SIGTERM.

**Cost.** A terminated node keeps its lease for `--drain-time`, so a database's first write in that time needs a release. While
a member is suspected, a queued transaction on a database that its node does not own reads the manifest once more.

**Tests.** `test_sigterm_fails_admin_requests`, `test_sigterm_fails_waiting_write`, `test_sigterm_interrupts_script` and
`test_sigterm_fails_deferred_transaction` in `tests/regressions/`.

**Late requests.** A model that checked recorded histories found `sigterm_refuses_late_signup`: for 100 to 200 ms between the end
of its lease and the closing of its port, a node refused creations and imports with 503. A draining node now forwards creations.
A model testing that fix reported the imports as `sigterm_still_refuses_import`. An import cannot be forwarded, so one that
arrives after the drain runs on a second engine without a lease, as a command's does. Closing the port first was not tried, since peers
revoke the lease of a node that refuses connections. **Cost:** that engine has its own memory limits, and finishes its background
work before the node exits. **Tests:** `tests/regressions/test_late_signup.py`.

A model testing that found `draining_import_fenced`: writes on a peer replaced the engine without a lease, so a forced upload got
`FENCED`. A first fix repeated it under the node's lease, which gave a 503 if that had ended (`late_forced_upload_refused`, the
case `ended` of `test_draining_import_fenced`). It is now repeated under a command's lease. **Cost:** a third engine, with its own memory limits.

A model suspected an unknown outcome for an undelete through a draining node. It did not repeat in 960 undeletes around a SIGTERM
on 1 to 3 nodes, half of them of reused names: 840 succeeded, and 120 found the port closed.

`forwarded_creation_times_out`, found by a model that checked recorded histories: the node that received a forwarded creation sent no
heartbeats, so one that took over 2 s got `COMMIT_OUTCOME_UNKNOWN`. It now runs as any forwarded operation. The test has that name.

The same model found `statement_outlasts_drain_timeout`: a statement ran through both waits of a drain, and then got `CANCELLED`. One that
began before SIGTERM now stops after the first, with `UNAVAILABLE`. **Cost:** it no longer has twice the timeout. The test has that name.

A model testing the clients found `late_statement_outlasts_drain`: that fix spared a statement that began after SIGTERM, which ran for three
timeouts and then got `CANCELLED`. The end of the drain timeout now stops every running statement. A later one, which a node without peers
runs itself, gets `UNAVAILABLE` after the last wait. **Cost:** a statement that begins during the drain has only the rest of the timeout.
**Tests:** `test_late_statement_outlasts_drain`, `test_last_drain_timeout_reports_disconnect`.
