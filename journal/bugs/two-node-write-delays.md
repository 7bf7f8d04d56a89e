# Slow writes in a cluster of two nodes

**Reported by:** a model testing nodes, as leads. A failover took 4.3 s, and a write took 6.8 s at SIGTERM under memory pressure.

No regression was found, and no code was changed. Each run had two nodes and the `reference` profile, on four CPUs beside other work.

| Case | a16b310 | 68d8f78 |
|---|---|---|
| One client's write after a kill: median and maximum of 20 | 3.1 s, 3.3 s | 3.2 s, 3.3 s |
| The same after a pause | 3.5 s, 3.8 s | 3.6 s, 6.0 s |
| The slowest write after 4 SIGTERMs, with 48 clients on 12 tenants, and a peak of 90% of `--memory-limit 256MiB` | 1.1 s | 1.4 s |
| Mixed load at that limit: the slowest first write of four tenants after one kill, and after one pause | 5.0 s, 5.3 s | 2.2 s, 6.0 s |
| The same after 5 SIGTERMs | 3.2 s | 2.9 s |
| The busiest tenant's slowest successful pipeline, without a fault and during those restarts | 3.4 s, 13.1 s | 1.9 s, 11.3 s |

The first two rows agree with the documented 3.5 s, and memory pressure alone delayed no write. The last three rows are one run of each build.
On a16b310, the busiest tenant had 2 to 8 interactive transactions in progress at each sample, and its other writes probably waited behind
them. That cause was not isolated. So writes resume within 6 s, but a single write to a contended tenant can take longer.
[Later measurements](write-waits-for-draining-queue.md#open-streams-that-cannot-move) with another load show two causes of such delays.
