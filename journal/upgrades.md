# Upgrades

## Problem

fd1fa6e and a23bdae both called themselves 0.1.0, and a23bdae converted a manifest with its first
write. During a rolling upgrade, admin calls through a new node made 14 of 20 tenants unavailable, and
the restart of an old node 5 of 12. No upgrade could be undone. The earlier guess, that no tenant moves
from a new node to an old one ([retention.md](retention.md#upgrade)), was wrong.

## Where the format is recorded

Only the chosen options in this file were built.

| Option | Verdict |
|---|---|
| Derive it from the live members | The last upgraded node would end the possibility of a rollback. |
| A field in each manifest | Finalizing would write 2 million manifests, and leases belong to no database. |
| A field in `members` | a23bdae reads another layout as damaged, and overwrites it. |
| The object `format` | Chosen. It only increases, so an outdated or unread value is safe. |

A reader never requests the object. A writer sends one GET in its lifetime, concurrently with the store
probe. Nodes poll it every 5 s only until it has the newest format. The first writer of a store adds a
listing and a PUT. A prefix without a manifest does not make a store old, because the first import
uploads its objects during that listing.

Manifests keep format version 2 in a store of format 3. a23bdae does not read `format`, and a node of
it with a new id reads no object at its start that could stop it. So anything of format 3 that it
would misread needs a version number that it refuses, in the lease or manifest itself.

## Recognizing builds

The leases of fd1fa6e and a23bdae are identical, and both ignore trailing bytes. New builds append
their version and format there, which finalization checks. It decides whether an old holder is alive
with the ordinary revocation, so it needs no clock.

Nodes learn each other's builds from header fields of announcements and probes. Reading the leases
instead would take a GET for each pair of nodes. Only a23bdae's probe reply has `Coldpage-Uptime`,
which distinguishes the two old builds. A node probes at most 8 unidentified members a second.

## Beside format 1

| Option | Verdict |
|---|---|
| Write format 1 | A second implementation of history, for a release before the previous one. |
| Exit | A supervisor restarts the node in a loop, and `/health` cannot name the steps. |
| Leave the old node out of placement | Its own clients still get `UNSUPPORTED` for each converted tenant. Used only after finalization. |
| Fail `/health`, forward, and write no manifest | Chosen. Its cost: until finalization, one stray node of format 1 stops all new nodes. |

The refusal was first in the takeover. That missed the manifest write that settles a recent `--at`
time, so it is now in the probe's result, which every manifest write waits for.

## Results

One run each, on loopback, with a load average of 17 to 46 on 32 CPUs.

| Case | a23bdae beside fd1fa6e | Beside fd1fa6e | Beside a23bdae |
|---|---|---|---|
| Refused tenants after snapshots and signups through a new node | 14 of 20 | 0 of 10; the admin calls are refused | 0 of 20 |
| Refused tenants after the restart of an old node | 5 of 12 | 0 of 12 | 0 of 12 |

A new node served 5.3 and 9.1 s after the last fd1fa6e node was killed. Finalizing with two killed old
nodes took 4.9 to 5.4 s.

The fault test upgraded 3 nodes from a23bdae, rolled back, upgraded and finalized (`--clients 40
--script-clients 8 --tenants 30 --isolated-rounds 0 --faults 10 --min-commits 500`). Its 34,928
operations and 14,624 commits had no violation and no `UNSUPPORTED`.
