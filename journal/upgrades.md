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

## From 0.4.0

### Problem

The fixes after 0.4.0 (beabd032) changed manifests, key rings and backups, but nothing tested that release's data as a whole. `format-4` predates it, and no fixture was encrypted.
The fault test could not upgrade an encrypted store, and left the keyed clients out of every upgrade, after [44 violations beside 0.3.0](manifest-fence.md#the-upgrade-under-load).

### Stored data

beabd032 wrote `format-4-release-0.4.0`, the same with `-encrypted`, and their backups. Its CLI wrote them, so they have no lease, job or idempotency key. The tests read, write,
restore, rotate, back up and recover them, and then alternate between both releases. Nothing was lost or unreadable. Eight of the encrypted cases also passed once on a store whose
clock was two years ahead, so the fixtures' age should not fail them.

One step failed, with both releases: after the recovery of a whole store, `key rotate --all` refuses each database that has not been written since ("the store is a backup").
That bug was known. The test of a rollback after a recovery rotates only the database that it has written.

### Under load

From 0.4.0, every role runs throughout, with the CLI and the extension of both releases. The overlapping faults run with half of the nodes upgraded, and again with all. The former
is new: before, the only faults beside an earlier release were the restarts themselves. No limit or check changed.

These are all runs. Each had 4 CPUs, which other work shared, and `--nodes 4 --clients 48 --script-clients 8 --tenants 20 --isolated-rounds 0 --faults 36 --busy-machine
--min-commits 10000`, unless its row differs. That is much smaller than the default. The load average is that of the machine's 32 CPUs.

| Commit | From | Seed | Mode | Load average | Operations | Keyed ones | Commits | Faults | Slowest first read, write | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 347a23be | 0.4.0 | 1 | Encrypted, 130 rotations | 77 to 135 | 171,436 | 7,200 | 107,100 | 85 | 8.6 s, 27.0 s | None |
| 4cad2fef | 0.4.0 | 2 | Plain | 69 to 147 | 110,058 | 3,890 | 66,017 | 85 | 7.8 s, 11.2 s | None |
| 4cad2fef | 0.3.0 | 3 | Plain, `--nodes 3 --clients 16 --tenants 6 --faults 12`, on the CPUs of seed 2 at the same time | 88 to 145 | 104,765 | 897, after the finalization | 66,119 | 22 | 3.0 s, 6.2 s | None |
| 0ebf7896 | 0.4.0 | 4 | Encrypted, 127 rotations | 32 to 85 | 184,620 | 7,818 | 112,725 | 85 | 6.7 s, 24.9 s | None |
| 61889e82 | 0.4.0 | 5 | Plain, `--isolated-rounds 1` | 16 to 153 | 370,513 | 5,238 | 237,681 | 117 | 7.0 s, 19.5 s | **Failed:** 1 of coverage |
| 7641d7e9 | 0.4.0 | 6 | Encrypted, 158 rotations, on the CPUs of seed 5 at the same time | 16 to 150 | 131,057 | 4,747 | 81,237 | 85 | 4.6 s, 19.5 s | None |

Seed 5 failed because `coldpage_received_handovers_total` of the restarted node did not increase within 40 s. That phase precedes the upgrade, so all nodes ran 0.4.0. The cause
was not found, and the run was not repeated. It had no violation of P1 to P6 or of a time limit.

In seeds 1 and 2, one request each got `CORRUPT_OBJECT` while the store damaged a tenth of its replies. In seeds 1 and 4, a restart after SIGTERM took 8 to 33 s, including 3 s of
settling, for nodes of both releases. The cause was not examined; the drain allows about that long.

Not covered: jobs, replicas, row feeds, tokens and key servers during an upgrade, `key destroy` beside 0.4.0, and backups and lifecycle commands of 0.4.0's CLI under this load.
The isolated faults precede the upgrade, so their targets of 1 and 6 s are not checked on a fleet of both releases.
