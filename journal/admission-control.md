# Admission control

## Problem

Under 2 to 10 times its capacity a node must keep 90% of its goodput, refuse within 50 ms and stay
within its memory. It must also accept a herd of 100 cold queries on two cores, and 256 writers of
one tenant, with no refusal. One tenant's endless query must not starve the others.

## Options

1. **A timeout on the queue** (as in CoDel). Not built: a herd queues for hundreds of milliseconds
   by design, and a refusal after that wait misses the 50 ms. So every refusal happens on arrival.
2. **Lower the priority of long queries with `nice`.** Not built: an unprivileged thread cannot raise
   it again, and a starved thread that holds a cache mutex stops all others.
3. **CPU slots** (`CpuScheduler`). A request holds one of CPUs + 1 slots while it computes. The
   engine gets a `Runtime` whose waits release the slot, so no other layer knows about it. Tenants
   take turns, and a request that has stepped for 2 ms yields from SQLite's progress handler. An arrival is
   refused if its estimated wait is too long.
4. **Slots and a bound on concurrent wakes** (`WakeLimiter`). Chosen.

Wrong guess: that slots alone would do. A wake needs a slot only for the 0.3 ms before its first
request. The rest of its CPU time comes after the reply, partly on the store's threads, so the queue
stayed empty and the node admitted 2,048 wakes at once.

`coldpage-bench overload WORKLOAD --node-cpus 2 --template crm-5mb-s1 --template crm-30mb-s1
--multiples 2 10 --duration-s 4`, one run each. The machine was shared; its load average reached 190
in the first run and 100 in the second.

| | Slots only | With 160 wakes at once |
|---|---|---|
| Capacity, wakes a second | 312 | 314 |
| Goodput at 2 and 10 times | 180, 89 | 295, 286 |
| p99 of an answer at 10 times | 11.3 s | 2.3 s |
| p99 of a refusal | 11 ms | 7 ms |
| Median in the seconds after the burst | 4.3 s | 0.18 s |
| Peak memory, with a limit of 2 GiB | 1,932 MB | 1,419 MB |

The second column also limits glibc to two malloc arenas for each CPU; that was not measured alone.

A later run, with the changes of the next section and a load average of 57, was worse: a capacity of
355, and 301, 244 and 256 answers a second at 2, 5 and 10 times, which is 69 to 85%. The 90% target
is therefore not shown.

## Long-running requests

With 64 endless queries of another tenant on a two-CPU node, a point query on a new connection took
0.96 ms at the median and 5.2 ms at p99, against 0.89 and 4.5 ms alone.

The threshold for yielding was first 20 ms of the request's CPU time. A herd puts about ten scans on a
node, which is 100 ms on two CPUs before any of them yields. It is now 2 ms of stepping, and during a
burst long-running requests use one CPU at most. glibc also keeps response buffers mapped.

**The gain of these three changes is not measured.** `coldpage-bench replay HERD --nodes 16
--node-cpus 2` needs all 32 CPUs, and the machine had a load average of 20 to 47 from other work:

| Build | p99 of `point_id`, ms | Node CPU for each wake, ms |
|---|---|---|
| Before, two runs | 830, 2,369 | 16, 27 |
| Before, without scans, two runs | 781, 2,237 | 10, 11 |
| After, one run | 2,656 | 26 |

No run had a refusal or a wrong answer. In a profile, a quarter of the samples were the kernel's first
touch of new pages, which is slow on this virtual machine, and disk cache writes were 9%. Postponing
those writes during a burst came next; see [herd.md](herd.md). At 4 ms for each wake, 94 wakes take 190 ms of
two CPUs, and two unhedged rounds leave about 100 ms of the 400 ms target.

## Memory

`sqlite3_hard_heap_limit64` is process-wide, so one tenant could make every other fail, and it needs
SQLite's statistics mutex on each allocation. Instead an allocator hook charges the connection that
runs on the thread. The first 4 MiB of an account are free, and the rest comes from a shared budget,
so large requests compete only with each other.

## On an idle machine

With the pacing of [herd.md](herd.md), on 32 idle AMD EPYC CPUs, one run each.

`coldpage-bench overload HERD --node-cpus 2 --template crm-5mb-s1 --template crm-12mb-s1 --template
crm-30mb-s1 --recovery-s 6`:

| Offered wakes a second | 517 | 1,293 | 2,585 |
|---|---|---|---|
| Answers a second | 320 | 337 | 301 |
| p99 of a refusal, ms | 7 | 8 | 10 |
| p99 of an answer, s | 6.0 | 6.9 | 6.8 |
| p99 from 5 s after the burst, ms | 432 | 231 | 277 |
| Peak memory with a limit of 2 GiB, MB | 1,449 | 1,543 | 1,436 |

The closed loop reported a capacity of 259, which is too low: 44% of its requests were refused, and
ended at once. Against the peak of 337, the loads are 1.5, 3.8 and 7.7 times capacity, and the lowest
goodput is 89%. The slowest answers are probably scans, which get the minimum share of the store's
bandwidth while the burst lasts.

With `--multiples 2 --fault '{"action":"slow_down","requests_per_second":1000,"prefix_length":4}'`, the
capacity was 187 and the goodput 185, with refusals in 4 ms. Five of the 280 requests after the burst
were refused too.

`coldpage-bench scan` with a `LIKE` over the notes of the 600 MB tenant, two CPUs and a disk cache of
256 MiB took 1,782 ms for 176 MB. Its thread computed for 1,581 ms, which is 89% of its CPU limit.

## Capacity from rising loads

The benchmark now raises an open-loop load until two runs fall behind, takes the highest goodput as
the capacity, and omits the first quarter of each burst. One run each on the idle machine, with bursts
of 6 s:

| | Capacity | Goodput at 2, 5 and 10 times | p99 of a refusal | p99 from 5 s after | Peak MB |
|---|---|---|---|---|---|
| Reference | 327 | 315, 357, 260 | 6 ms | 232 to 268 ms | 1,745 |
| SlowDown | 213 | 168, not run, 178 | 4 ms | 269, 328 ms | 1,372 |

The lowest goodput is 73% and 79% of the peak, so the target of 90% is missed. Equal loads differ by
15% between runs, and a peak is the highest of seven. Three other runs gave 283, 248 and 243 at 3,300
wakes a second, against 293, 251 and 264 at 495.

At 10 times, the CPUs are idle for 9% of the time. Scans take 4 to 8 s and hold their wake permits
meanwhile, which was the guess for the cause. On a shared machine, one run each:

| Change | Effect |
|---|---|
| **After 1.5 s of a burst, scans get 32 requests in flight instead of 4** | p99 of an answer from 7.3 and 7.8 s to 4.9 and 5.9 s |
| **The same whatever the congestion controller says** | Mean scan from 3.8 and 5.2 s to 3.2 and 4.8 s |
| Long-running requests may use all CPUs after 1 s of a burst | None; dropped |

The last two left the idle time as it was, and no effect on goodput rose above the noise.

Six more runs on the idle machine, alternating two builds that differ only in the order of writers,
with a trace of tenants up to 30 MB. The recovery window has scans, and its p99 is far above the first
run's in most bursts, so recovery within 5 s is missed too.

| Build | Capacity | Goodput at 2, 5 and 10 times | Lowest | p99 from 5 s after, ms | Peak MB |
|---|---|---|---|---|---|
| 995c723 | 408 | 400, 313, 293 | 72% | 280, 353, 1,920 | 1,782 |
| dcdc534 | 369 | 290, 307, 310 | 79% | 789, 1,936, 1,709 | 1,786 |
| 995c723 | 399 | 372, 356, 384 | 89% | 1,709, 552, 265 | 1,846 |
| dcdc534 | 368 | 328, 303, 317 | 82% | 314, 3,315, 1,462 | 1,798 |
| 995c723 | 384 | 332, 318, 348 | 83% | 547, 663, 525 | 1,778 |
| dcdc534 | 372 | 336, 351, 310 | 83% | 273, 2,156, 252 | 1,851 |

## Isolation

`coldpage-bench isolation`, one run on the idle machine: 1,000 warm reads of all classes but scans and
25 wakes a second, beside eight clients of a 2 GB tenant. No request of the other tenants was refused.

| | Alone | Scan | 50 MB result | Endless query |
|---|---|---|---|---|
| p99 of a warm read, ms | 3 | 32 | 8 | 6 |
| p99 of a wake, ms | 269 | 291 | 297 | 262 |
| MB fetched again ([caches.md](caches.md#isolation-among-tenants)) | 0 | 22 | 0 | 0 |
| Peak memory, MB | 708 | 867 | 1,067 | 709 |

Scans that resume together after a reply held every slot. On a shared machine, the p99 of a warm read
beside them was 54 to 76 ms. It fell to 48 ms once their slots no longer counted against new requests
and progress was checked every 500 instructions, and to 45 ms once a tenant that runs nothing no longer
waited for one that occupies several CPUs. The last step is within the noise.

One tenant could also take the whole budget for request memory, and 4 MiB for each account beyond it.
It now has three quarters of the budget, allowances included.

## Fragmentation

At 100 wakes a second, a node grew from 1,494 to 1,551 MB between seconds 50 and 110. `malloc_trim`
returned 180 MB and took 160 ms under a debugger, and the node had regained most of it 5 s later. So
a periodic trim was not built; a node still trims at 85% of its limit.

## One controller

The slots, the wake limiter, the pacer, the burst flag, the count of active requests and the congestion
factor each had their own idea of overload. The pacer assumed 7.5 ms a wake and started at 8 wakes, which most
of 200 nodes never reach in a herd. Scans kept their wake permits, and optional work was postponed into the
overload. `AdmissionController` and `LoadMonitor` replace them.

| Question | Choice | Rejected |
|---|---|---|
| A wake's cost before round 1 | The mean of this node's earlier wakes with the same statements | Keywords. No order at all, which doubles a lookup's p99 ([herd.md](herd.md#over-tls-without-keywords)) |
| A herd on 200 nodes | A CUSUM test for 32 times the node's mean rate; 4 simultaneous wakes pass it | A fixed count, which is either too high for that or met by 12 wakes a second |
| A request after its wait | It queues for a slot, so that cheap requests and transfer threads get the CPUs | Resuming at once. Not measured alone |
| Which requests are refused | Any new one, and known scans above their limit | Expensive ones first, which would refuse every join. Not built |
| The bound on running wakes | A fixed 400 ms of each CPU | A multiple of the measured latency, which itself rises with the load. Not built |

`tests/admission/fleet_test.cc` runs the controller and the fetch scheduler on virtual time, with 5,000 MB/s for
all nodes, 2 CPUs each, and 16 MiB of hydration a wake. It has no handshakes.

| 1,500 wakes | Lookups, p99 ms | Joins | Hydrated |
|---|---|---|---|
| In 60 s on 2 nodes | 235 | 253 | 1,500 |
| At once on 16 nodes | 326 | 625 | 0 |
| At once on 200 nodes | 295 | 329 | 3 |
| In 1 s on 200 nodes | 285 | 306 | 115 |
| In 5 s on 200 nodes | 225 | 261 | 1,261 |

`coldpage-bench overload --tls --node-cpus 2 --duration-s 10` on tenants up to 30 MB with scans, on a virtual
machine with 8 cores, one run each:

| Build | Offered a second | Answers a second | Non-scans from 2 s after, p99 ms |
|---|---|---|---|
| Always paced; learning and disk writes still run | 700; 3,500 | 182; 139 | 880; 1,027 |
| Those are dropped, and the HTTP client is new | 700; 3,500 | 206; 165 | 250; 315 |
| **Paced only in the first 400 ms of a backlog** | 440; 2,200 | 220; 206 | 258; 270 |
| The same, with SlowDown above 1,000 requests a second | 400; 2,000 | 219; 231 | 253; 256 |

Wrong guess: that the estimated cost is always below the real one, so that pacing cannot limit throughput.
The second row's CPUs were idle for a fifth of the time.

### What remains

One run each on the same machine:

| Case | Result | Cause |
|---|---|---|
| 440 wakes a second for 40 s | 234 answers a second, but non-scans took 875 ms at p99 from 2 to 5 s after. Peak memory 1,943 MB | Not found. Scans get one slice in 20 ms, and may accumulate; the node was also above 85% of its memory limit |
| 260 reference wakes a second on 2 CPUs | p50 411 ms and p99 1,094 ms | 7.2 ms of CPU time a wake, of the 7.7 available |
| Cold lookups beside 40 concurrent imports, without TLS | p99 of about 1,170 ms | Not confirmed. Imports do not pass the controller |

## Overload for 40 s

`coldpage-bench overload --tls --node-cpus 2 --duration-s 40`, on tenants up to 30 MB with scans, on a virtual machine
with 8 cores. In one run goodput fell from 308 to 190 a second, scans took up to 42 s, and non-scans took 765 ms at
p99 from 2 s after the burst. The changes were measured together, except for the allocator.

| Cause | Change |
|---|---|
| A statement counted as a scan only after one had finished, and scans were starved. On virtual time, 60 accumulated | Step counts identify scans, and queued ones count against the limit. Each scanning tenant gets a slice in 400 ms |
| Open databases held the node at 85% of its memory limit, where it trims the heap every 50 ms | Their share is a quarter instead of 3/8. With glibc the peak fell from 1,742 to 1,446 MB; with jemalloc it is about 1,750 |
| `malloc` and `free` took 30% of the CPU time | [jemalloc](fetch-memory.md#a-fragmented-heap) |

| Offered a second | Answers a second, 599f396 | de117d9 | Non-scans from 2 s after, p99 ms, 599f396 | de117d9 |
|---|---|---|---|---|
| 600, alternating | 226, 266, 232 | 281, 319, 410 | 255, 260, 250 | 241, 253, 233 |
| 360; 1,500 | | 239; 235 | | 246; 252 |
| 3,000 | 161 | 249 | 258 | 239 |
| 400, with SlowDown above 1,000 requests a second | 201 | 222 | 373 | 233 |
| 1,000, the same | | 221 | | 254 |

The host was busy, and one load varied from 281 to 410. So these runs show 90% of the peak goodput only under
SlowDown. A slice in 100 ms for each scanning tenant cost over 10% of the goodput on virtual time.

## Thresholds on one core

Over TLS, on tenants up to 200 MB. Cells are p99 ms of alternating runs.

| Change | Wakes a second | Before | After |
|---|---|---|---|
| **Optional work ends at 27 ms of reserved time instead of 67** | 35 | 344, 361, 252 | 263, 252, 247 |
| Saturation lasts 400 ms instead of 1 s | 60; 85 | 262, 352; 379, 316 | 356, 329; 366, 336 |
| A wake's wait for a slot does not saturate the node | 65 | 755, 314, 362 | 399, 396, 356 |

The code has 30 ms, which the mean of recent wakes must exceed too. Without the mean, Poisson peaks cancelled 43% of
the hydrations at 12.5 wakes a second on virtual time.

Wrong guess: that saturation lasts too long at 60% load. The slow wakes are those of the trace's bursts, in which
duplicates probably fill the CPU before the state changes. With 400 ms, de117d9 had 352, 335 and 324 ms against 317, 291 and
258 for 599f396, so the second is back. That did not close the gap: 272, 372 and 419 against 352, 266 and 293.
The larger pool probably lets a busy node send more duplicates, 12 requests a wake instead of 10, which also lowers
the median by 14 ms. That guess was wrong: [cold-path-cpu.md](cold-path-cpu.md) traces the duplicates to the hedging policy.

## Imports and stored SQL beside wakes

Cold lookups of 80 MB tenants, 15 a second, on a node with 2 CPUs, without TLS. Runs alternate.

| Beside | p99 ms, 599f396 | de117d9 | Changes |
|---|---|---|---|
| 40 imports of 80 MB | 987, 563, 645 | 260, 279, 281 | Uploads take CPU slots as one tenant (alone: 450 and 321). An import has two threads for each CPU instead of 12 |
| 80 requests that each expand stored SQL to 66 MB | 398, 446, 334 | 188, 217, 185 | The copies are charged before any is made |

The imports took about 65 s instead of 40. Nodes with six CPUs or more keep their 12 threads.
