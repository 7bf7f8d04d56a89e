# Leases and failover

## Problem

Warm reads must make no request, yet see every acknowledged commit. Writes must resume within 6 s of
a kill or pause, with requests of up to 150 ms. Two million idle databases must cost nothing.

## Choice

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
