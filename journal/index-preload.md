# Index preload

A cold query needs two rounds, because it must read the boot segment and the sections before it can name
its leaves. At the usual rate a node wakes a tenant every 8 s, and its disk and network are idle. It now
keeps that metadata on disk for the idle tenants that are placed on it. [The manual](../docs/guides/preload.md)
describes the result.

Unless stated, figures are from `coldpage-bench replay --tls` on the reference profile and seed 3, on a
virtual machine with 8 cores that also ran the rig and the load. Hydration was on.

## Result

Three nodes, `--preloaded`, one run for each row.

| Workload | Cache | Wakes | p50; p99; maximum, ms | p99 up to 30 MB | In one round |
|---|---|---|---|---|---|
| Reference; first version, without hydration | 4 GiB | 1,200 | 99; 162; 225 | | 1,199 |
| Reference | 4 GiB | 1,200 | 95; 155; 206 | 140 | 1,199 |
| Reference | 1 GiB | 1,200 | 92; 143; 162 | 139 | 1,200 |
| Reference; one node with 10,207 tenants, 900 wakes a minute | 16 GiB | 1,200 | 94; 153; 323 | 144 | 1,200 |
| Reference, on `correlated` | 4 GiB | 1,200 | 127; 165; 174 | 162 | 1,200 |
| Statements of a CRM and a notes application, 1,200 a minute | 4 GiB | 1,500 | 99; 297; 389 | 182 | 1,456 |

The slowest reference wakes are on 2 GB tenants. In the second row, they hold a CPU slot for 46 to 68 ms instead of the usual
10 to 20. A profile on another machine found no function above 4% outside the kernel's scheduler, so the
cause is probably the virtual disk or page faults; it is not confirmed. The applications' tail is reads of
12,000 pages, and statements that need a second round.

Preload does not reach 300 wakes a second on one core. A node pinned to one CPU refused 573 of 1,200 wakes
at that rate. At 150 a second it answered all 800 with a p99 of 468 ms, but it refused 206 of them in a
run that shared the machine with another benchmark. In these runs, an answered wake cost it from 6 to
9 ms of CPU time, and 5 ms on the other machine. There the profile is flat: kernel 26%, Coldpage 22%, libc
18%, TLS 12%, SQLite 9%, zstd 8% and checksums 1%.

## Time to load

A new node with 10,207 tenants and 16 GiB took 291 s, 55,272 requests, 9.2 GB and 73 s of CPU time. A
second benchmark shared the machine for the end of that run. A new fleet of 200 such nodes was not run. It
needs 11 million GETs and 1.8 TB, which take at least 6 minutes at the profile's 5,000 MB/s.

## Design choices

These were decided by reasoning, and only the chosen side was built.

| Choice | Instead of | Why |
|---|---|---|
| One file for each tenant | Records in the disk cache | That cache evicts its oldest file, which would drop idle tenants whenever active ones write. It also drops writes under load, and keeps an index entry in memory for every section part |
| The manifest and the immutable segments | A copy of the boot hint | The manifest has the ETag for the takeover, and cannot be outdated when it is read |
| Required bytes up to 75% of the cache, unused sections up to 50% | Only used sections | A new fleet knows no statement, and a small one has space for everything |
| Names in 16 shared objects, each claimed by one node | A listing by each node | 2,000 LISTs for 2 million names instead of 400,000 |
| Each node keeps the names for which it ranks among the first four | A scan after each membership change | A rolling restart of 200 nodes would make each read all names 200 times |
| Writers store a new object, which nodes append to the change log | Writers append with a conditional write | One object allows about five appends a second, which parallel imports exceed |
| Small commits elsewhere are not reported | Reporting every commit | They change no segment, so the plan from the older manifest still names the right frames. The command saves two round trips |

The first ranking loaded the last 256 unranked tenants without reading their times first. With room for
95 of 301 tenants it read 145 segments; ranking all of them first keeps that under 127. The first version
also kept a thread for its periodic task, and a node with 40 threads no longer started.

## The takeover in round 1

A read and then a write, on 100 tenants of up to 80 MB. Two nodes on four cores, in alternating runs while
another benchmark used the other four.

| Takeover starts | Median, ms | p90 |
|---|---|---|
| When the manifest arrives | 279, 285, 278 | 339, 354, 335 |
| **At once, from the preloaded ETag** | 213, 195, 203 | 266, 252, 260 |

Installing the preloaded manifest as the latest one would have been shorter. But its version would then
hide a lower one, as after a restore of the bucket, and answer reads. It has a commit queue of its own
instead, and only the store's reply is installed. The simulator finds a P6 violation within 3,000
schedules if a preloaded manifest answers, or if this takeover replaces a live owner.

## Reading only the predicted parts

A planner that finds all parts of a section resident loads them all, about 16 MB for a join at 2 GB. The
wake now reads those that round 1 would have requested. 30 wakes of 2 GB tenants without hydration, with
the files evicted from the kernel's page cache, in alternating runs on a busy machine with 32 cores:

| Parts | ms in a CPU slot, p90 | Latency, p90 |
|---|---|---|
| All | 29, 30, 31 | 175, 205, 168 |
| **Predicted, with read-ahead** | 20, 24, 24 | 168, 160, 204 |

The gain in latency is within the noise. So it was with a warm page cache on 8 cores: p90 of 171, 175 and
156 ms against 214, 167 and 155. It is kept for the CPU time and the disk reads.

## What preload does not replace

**Learned frames.** A preloaded wake takes one round without them, so it neither reads nor writes the boot
hint: it uploads 0.3 kB, the takeover. No wake learns or writes to the disk cache under load. On a cold
node they still gain, so they stay. 200 repeated first queries (`--repeat`), two nodes on four cores:

| | Median, ms | In one round | kB uploaded for each wake |
|---|---|---|---|
| Learning | 159, 111, 157 | 60, 134, 74 | 164, 133, 145 |
| `--no-learning` | 184, 184, 185 | 0 | 0.1 |

Those nodes often counted as busy, and did not learn the other wakes. With hydration in round 1 too, one run
of 400 wakes gave a median of 92 ms with learning and 142 ms without.

**Section guesses from SQL text.** A preloaded wake does not need them. On a cold node of a new fleet they
still save rounds, so they stay. One run each, counting wakes with more than two rounds:

| | With guesses | Without |
|---|---|---|
| The first 15 reference queries, at 2 GB | 1 | 4 |
| The first 500 statements of the two applications | 15 | 18, of which 3 took four |

A first comparison found no difference, because its `--data` directory had kept the fleet's statements.

## The cache size

One node with 10,307 databases, of which 200 replay `--scenario active --duration-s 1200` at `--speed 4`.
One run each, without TLS, on a busy machine. The last columns are for reads in each third of the trace.

| Cache | Preloaded | GB loaded | GETs for a read | Reads with a round |
|---|---|---|---|---|
| 16 GiB | 10,307 | 8.5 | 1.11, 0.01, 0.01 | 11%, 0.2%, 0.1% |
| 8 GiB | 7,969 | 6.4 | 1.61, 0.51, 0.53 | 24%, 14%, 14% |
| 4 GiB | 3,911 | 3.2 | 1.90, 0.95, 1.01 | 33%, 25%, 24% |

A trace that wakes each tenant once loses more than the share that does not fit. With 195 of 237 tenants
of 2 GB loaded, the median was 166 to 226 ms instead of about 120. The likely cause is that each cold wake
replaces the file of a tenant that has yet to wake.
