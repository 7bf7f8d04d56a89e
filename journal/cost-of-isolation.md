# What truthful replies, exact history and isolation cost

They are kept: no median in the tables differs from version 0.1.0 (fd1fa6e) by more than 3%, except the
herd's, whose p99 may be 4 to 8% higher.

The round added statement outcomes, a bundled SQLite with a guard, format 2 and node limits, all on the
request path. Each table has three alternating runs of each build, in run order, on an idle machine
with 32 cores and the `reference` profile. The workloads have seed 3. No answer was wrong or refused.

## Cold wakes over TLS

`replay --tls`, 2,000 wakes.

| Measure | fd1fa6e | 03d6019 |
|---|---|---|
| p50, ms | 165.8, 167.4, 166.0 | 166.8, 169.0, 169.2 |
| p99, ms | 248.0, 253.2, 249.3 | 253.3, 251.2, 252.1 |
| Requests per wake | 18.43, 18.29, 18.38 | 18.46, 18.54, 18.40 |

The query thread's CPU time at p99 fell from 10.7, 10.9 and 10.1 ms to 9.7, 10.5 and 9.6. Node CPU for
each wake was 42.3, 40.8 and 38.5 ms, and is 40.1, 44.7 and 42.6.

A second series followed the last fixes to ownership and the clock, with seed 2.

| Measure | fd1fa6e | 4fd6a8e |
|---|---|---|
| p50, ms | 169.3, 169.6, 168.8 | 169.1, 168.5, 181.3 |
| p99, ms | 255.5, 255.5, 253.6 | 251.7, 252.4, 293.4 |
| Requests per wake | 18.80, 18.81, 18.78 | 18.90, 18.82, 19.13 |
| Wait for the host's CPUs, s | 0.2, 0.3, 3.4 | 0.3, 0.5, 251 |

The host took the machine's CPUs during the last run: even the load generator's lag at p99 was 6.9 ms
instead of 1.

## Herd, warm reads and a hot tenant

The commands are those of `docs/benchmarks.md`, with 10,000 commits on a 30 MB tenant.

| Measure | fd1fa6e | 95cb888 |
|---|---|---|
| Herd, `point_id`, p99 ms | 342, 332, 347 | 327, 376, 368 |
| Herd, `point_email`, p99 ms | 376, 358, 343 | 370, 386, 437 |
| Herd, `join5_feed`, p99 ms | 648, 667, 646 | 618, 673, 761 |
| Warm reads a second per core | 13,535, 14,991, 15,857 | 14,893, 15,236, 12,257 |
| Commits a second | 1,061, 1,077, 1,072 | 1,090, 1,066, 1,030 |

The new build's last two runs waited 1.0 and 1.8 s for the host's CPUs, and the other runs 0.2 to 0.7 s,
so these runs do not separate the herd's difference from noise.

Under Callgrind, a warm lookup took 31,990 instructions in `HandleRequest` on fd1fa6e and 40,100 after
the changes. Computing the cost class only for cold databases, after the runs above, left 34,750.
