# Store connections that a firewall had dropped stopped a node

Found by a model testing the changes for speed.

**Symptom.** Behind a firewall that silently drops idle TLS connections, an idle node answered nearly every request with `UNAVAILABLE`.
Release 0.4.0 does so with a firewall timeout of 10 s. After the pool began to [learn longer idle timeouts](../herd-cpu.md), 16 and 18 s sufficed.
One loss of the firewall's state stopped a node for 21 s, and 0.4.0 for 16 s.

**Cause.** Reads and their duplicates took the least recently used connection, which is the first to be dropped. A timeout did not change that.

**Fix.** A request takes the most recently used connection while no address is available. It also does so for 30 s after a request on a
previously idle connection has ended without a response after 1 s or more. By then the older connections have expired.
The rule closes and opens no connection. Closing all idle ones was not built, because one slow reply would then cause hundreds of handshakes.

One node on `reference`, behind a proxy that discards the bytes of dropped connections:

| Firewall | Before | After, each run |
|---|---|---|
| Timeout of 16 s, 16 cold requests in a minute | 15 fail | None fails. The slowest takes 1.46, 0.29 s |
| 18 s | 15 or 16 fail | None fails. 1.44 s |
| 10 s | 16 fail in 0.4.0 | None fails. 0.27 s |
| State lost once, one cold read a second | Reads fail for 21 s | None fails. The first two take 1.5 and 2.5, 1.4 and 1.3, 1.5 and 2.6 s |

**Cost.** In those 30 s, polls do not keep the other connections open, so the renewal schedule replaces them within its limits. That was not measured.

**Test.** `DuplicateOfOverdueRequestTakesMostRecentConnection` and `AvoidsOlderConnectionsAfterTimeoutUntilTheyHaveExpired` of `ConnectionPoolTest`.

**Open.** The pool does not learn the firewall's timeout, so it keeps dropped connections. With a timeout of 16 s, 13 of 80 simultaneous cold requests
took 1.3 to 1.5 s in one run. With the former limit of 15 s, the slowest took 0.36 s.
