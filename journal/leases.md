# Leases and failover

## Problem

Warm reads must make no request, yet see every acknowledged commit. Writes must resume within 6 s of
a kill or pause, with requests of up to 150 ms. Two million idle databases must cost nothing.

## The first choice: a renewed lease

One lease for each node, of 3.5 s, renewed every second. A lease for each database would cost a PUT
a second for each open tenant.

A contender needs a manifest read, a lease read, 3.5 s, the revocation, a second manifest read and
its commit: 4.25 s at 150 ms a request. `lease_test.cc` asserts less than 4.5 s at ten phases of the
renewal cycle. The holder counts 3.15 s from each first send, so one lost renewal does not end lease reads.

- The release request to a paused owner times out after 1 s. It runs during the watch, not before.
- A watch continues after one new ETag, because that can be the last write of a dead node. Ending
  there would restart the whole sequence: about 5.5 s by calculation.
- After the lease shows that the owner has ended, the manifest is read again only if it is less than
  10 s old. Always reading it adds a round to a cold first write. Never reading it refuses a commit
  whenever a draining node wrote in between.

## Lease holders without a URL

| Option | Cost | Result |
|---|---|---|
| Revoke the live holder | None | Unsafe: it serves lease reads until it notices. |
| Write the request into the holder's lease | None while idle | Contenders change the ETag, and so delay each other's revocation of a dead holder. |
| The holder lists a prefix of requests | One LIST a second, priced as a PUT | Doubles the cost of a lease. |
| The holder reads one key, which contenders overwrite and repeat | One conditional GET a second | Chosen. It only triggers an ordinary release, so the model needs no new rule. |

## Changes to the model

`lease.pml` gained shutdown (`MUTATE_READ_DURING_SHUTDOWN`). It first let a manifest read enable
lease reads only if no local write overlapped it. The code has a simpler pair of rules: the cached
version never decreases, and a database is not evicted during a read. The model now checks those
(`MUTATE_INSTALL_STALE_LOAD`, `MUTATE_EVICT_DURING_LOAD`), and grew from 4.7 to 19.5 million states.

## Reads that fence a writer

An unleased owner can be replaced at once, and a node takes over on the second read. Together, two
reads on a node would fence an application that writes through the extension. Releasing at exit
would double the latency of every CLI write. Instead, a long-lived unleased writer puts a time into
each manifest, a minute ahead, before which reads leave it alone. Writes ignore that time.

## The order of writers during a failover

In one kill of the [fault test](fault-test.md), the tenant committed again after 4.12 s, but a write
that was sent after 0.01 s was the 38th of 42 to finish, after 6.15 s. Every writer waited for the
revocation and read the manifest by itself, so the latency of those reads decided their order.

Now one writer waits for the owner, and the others queue behind it. In
`WritersKeepTheirOrderDuringAFailover`, the first of 20 writers was the 8th to commit, and is now the
first. The order within the queue changes; the time to work it off does not.

## The polled lease

The target became 1.5 s, also for a node that loses only its peers, at $1,000 a month on 200 nodes. A
renewed lease of 1 s would cost $8,800. Instead the holder reads, and the contender writes first and
waits afterwards. [protocol.md](../docs/internals/protocol.md#leases-and-reads) has the rules.

Seconds from a fault to the success of a write that was sent at that moment: 6 otherwise idle nodes on a
virtual machine with 8 cores, the `reference` profile, 3 faults of each kind, and 10 tenants in each.
No write got an error.

| Fault | Median | Maximum |
|---|---|---|
| SIGKILL | 0.88 | 1.03 |
| SIGSTOP | 1.14 | 1.31 |
| Cut off from everything, as after a power loss | 1.24 | 1.40 |
| Cut off from the store | 1.24 | 1.35 |
| Cut off from its peers | 1.11 | 1.29 |

### Choices

- **One protocol for both formats.** The new fields follow those that the previous release reads, so a
  revocation is a renewal to it. Only the declared duration changes at finalization.
- **Leases are still never deleted.** A missing lease would have to count as revoked, so each first
  write to a tenant of a departed node would wait 0.5 s. Membership lists deletable heartbeats instead.
- **Cost.** One node's requests in 20 virtual minutes, times 200, are $971 a month
  (`member_discovery_test.cc`), of which the polls are $824. The directory is read every 3 s, because
  1.5 s would exceed the target.
- **Release requests.** Contenders overwrote one key, which released one database a second. They now
  append to the lease, and 24 concurrent processes all succeed. A node is still asked over HTTP first:
  the lease alone adds about 0.5 s to each command, by calculation.
- **A reservation does not double.** One design let a fenced command reserve up to 10 s. That cannot
  protect a longer transaction, and the previous release ignores it, so the command keeps its lease.

### What went wrong

- A cut from the store first took 2.54 s at the median. The silence threshold was 1.5 times the p99
  latency, which the late replies of an earlier partition had raised. It now uses p90.
- Polls alone would keep a node that can read but not write. A failed manifest write now starts a
  renewal, whose failure ends the node's service.
- A node of the previous release on a finalized store would publish a directory without the other
  nodes, so format 3 has its own key.
- In the fault test, the one process that proxies all peer traffic stalled. The nodes confirmed each
  other's failure, and healthy ones were revoked 11 times in 9 s. A node that suspects over a quarter of
  the other members, and at least two, now uses a release request, which a running holder survives.
- Three simulator mutants survived 15,000 schedules, because a stale read needs a commit within
  milliseconds. The simulator now checks the lease itself, and finds them within 700.

With 4 nodes on that machine, no lease was lost in 10 s at ten times the capacity (one CPU a node), or
in a herd of 1,500 wakes on the `heavy-tail` profile. Both runs preceded the change to p90.
