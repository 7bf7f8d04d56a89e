# A slow or absent store

## Problem

At 0.5 to 1 s a request, no poll confirmed a lease within its 450 ms, so a cached read took 929 ms, longer than a wake.
In an outage each request held a thread for 30 s, and a node kept those 1,000 threads afterwards. All nodes failed
`/health` after 3.5 s, even if only their leases were throttled and every query would have succeeded.

## The revocation delay of a slow store

A lease already declared its revocation delay, and 0.2.0 and 0.3.0 wait for the declared one. Only for a lease that they
cannot decode do they use constants: 3.5 s with one ETag, a write, and 1 s. The holder can keep confirming such a lease,
since the damage can be in the contender's replies alone. `models/lease_delay.pml` finds that violation (`UNBOUNDED_EXTENSION`).

| Option | Result |
|---|---|
| A longer delay for every store | Each failover takes that much longer. |
| A longer constant for damaged leases, in a store of format 4 | No gain before finalization, and an old process can still revoke during it. |
| While the store is slow, renewals alone, with a delay of 4.5 s | Safe, but a failover then waits 4.5 s. |
| A delay that follows the latency | More lease writes and states, to shorten a failover that is slow anyway. |
| Two delays, 0.5 and 2.5 s. The longer one is valid for 90% of 4.5 s from each write | Chosen. It needs no format, and costs a PUT every 2 s while the store is slow. |

None of the others was built. A contender's conditional write now races with those renewals, and repeats if it loses.
With a fixed interval it [could lose every time](bugs/renewals-starve-revocation.md).

The threshold is 300 ms, not the 195 ms at which gaps begin, so that a loaded node on a healthy store keeps its short failover.
Replies must be late for a second, because those after a pause or a stall arrive together.

## Refusal

A request waits in the router during the first 4 s of an outage, and is refused after that. Refusing at once would turn
each short outage into errors. Behind a load balancer, 0.3.0 refused from about the same time, through `/health`.
Requests that had already started keep their timeouts. Cancelling them would fail imports and exports too, and turn
commits into unknown outcomes, to free the threads of only the first 1.5 s.

## Health

A node without a lease passes `/health` if no probed peer has a working one. The probes start after half of the
3.5 s, and a reply says whether its sender's lease is failing too. Otherwise each node would find a peer that still
serves, and all would fail for a moment. Peers that do not reply prove nothing, since the node may be the one that is cut off.
An idle peer must [prove that it can write](bugs/health-misjudges-shared-fault.md).

## Threads

The pool woke its idle threads in turn, so periodic tasks reset every thread's timeout. It now ends as many threads as were
spare throughout 30 s. Waking the last idle thread first would work too, but needs a condition variable for each.

## Measurements

Three nodes on three shared CPUs, with the `reference` profile and 51 to 70 requests a second. Each value is one run.

| Case | 0.3.0 | After |
|---|---|---|
| 0.5 to 1 s a request: cached reads, p50; p99 | 929; 1,898 ms, on four nodes | 1; 7 ms |
| No replies for 30 s, from the fifth second: reads, p50; p99 | 16.7; 31.5 s, on four nodes | Refused in 1; 18 ms |
| Threads of a node in an outage of 20 s | 417 to 427 | 112 to 114 |
| Its last waiting request ends, after status 503; silence; resets | 1.6; 1.5; 1.7 s | 1.0; 1.2; 1.3 s |
| The same for 2.5 s, without any error: status 503; silence | 1.3; 0.4 s | 1.6; 1.3 s |
| Slowest write after a kill | 0.86 to 1.08 s (6 kills) | 0.87 to 1.10 s (6 kills) |

With status 503 for 10% of the store's requests, `coldpage-bench replay` woke 600 cold tenants a minute on two nodes, which shared three CPUs
with the store and the client. No request failed. The target is a p99 of 400 ms, which the CRM misses in two of three runs.

| Workload | p50; p99 without the fault | Three runs with it |
|---|---|---|
| Generated, 340 wakes | 138; 238 ms | 196 to 200; 343, 389 and 360 ms |
| CRM, 400 wakes | 137; 360 ms | 179 to 186; 391, 401 and 417 ms |

With status 500, one run of the first took 147; 278 ms, and downloaded 17 MB a wake instead of 2.5 MB. So most of the delay probably comes from the
optional requests that a throttled node omits, not from the retries.

After a short outage, a waiting request continues only once the store has replied for a second, so that the other
nodes accept it. That is the cost in the fifth row.

With the delay of a slow store declared, two nodes of 0.3.0 took over from a paused node in 3.4 to 3.6 s, so they wait for it.
