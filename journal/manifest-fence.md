# Fencing earlier releases through the manifest

## Problem

About a dozen known issues had one cause: a process of an earlier release used a store by rules that a later
release had replaced. 0.1.0 does not read the object `format`. A running process of 0.2.0 or 0.3.0 stops
reading it at format 3, and the backup of 0.2.0 ignores it. Each earlier fix added a case for one release, and
CI ran only 0.1.0 beside the current build.

About 30 comparisons also tested for the newest format. Format 4 would have disabled resent writes, settings and
reversible deletes on every format 3 store.

## Decision

A release that cannot obey a database's rules cannot parse its manifest. Every operation of every release
reads the manifest, and replaces it conditionally, so that is the one object that stops them all.
[upgrades.md](upgrades.md) had rejected rewriting 2 million manifests. It is now a one-time cost of finalization.

The comparisons first became members of `StoreFeatures`. Once format 2 was no longer written, those members were always
true, and were deleted with the code that tested them.

| Question | Option | Verdict |
|---|---|---|
| Where the version is kept | A field in the message, beside the header | Built first. It duplicates the header, and needs a rule that both agree. |
| | The header alone; `CreateManifestRequest` never lowers it | Chosen. Commits, barriers and backups all pass there. |
| Version before finalization | 2, or 3 with settings, keys or deletes | Deleted. It only served a rollback to 0.1.0. |
| | Always 3 | Chosen. 0.1.0 then refuses whatever this release has written. |
| How a manifest is rewritten | In place, with the same version number | Only for a backup's copy, which has no writer. An owner would report that the store lost its manifest. |
| | An empty takeover | Built first. A running `import` failed with `FENCED`, a node ended an active transaction after 5 s, and the extension's open transaction could not commit. |
| | A barrier, as for selecting a time | Chosen. A writer repeats its write on top of it, and `commit.pml` already has that transition. |
| Showing an unfinished rewrite | Read every manifest | Not built: `coldpage upgrade` would take as long as the rewrite. |
| | A field in `format` | Not built: every writer of that object would have to keep it. |
| | The empty object `finalizing` | Chosen. It exists from before the format changes until a run has rewritten every manifest. |
| Names created during finalization | Read `format` before each creation | Not built: a request for each signup, and the race remains. |
| | Wait 6 s for the lease holders before the listing | Chosen. A program without a lease can still create an unfenced name for 5 minutes. |
| A node's check at its start | Read every lease | Not built: 200 starting nodes would send 40,000 requests to one prefix. |
| | Read the newest 32 | Chosen. It is only a guard, since an old process can also start later. |
| Joining 0.3.0 on format 2 | Wait 30 s after raising the format | Not needed. An announcement keeps a member for 6 s, and 0.3.0 adopts the format within 5 s. |

The wait for a lease's duration remains, for damaged leases and those that 0.1.0 left. The simulator declares short
durations in some runs, so that the mutants of that rule stay observable.

## Each release after finalization

Each release imported two databases, labelled and wrote one, deleted the other, and ran a node. One run each, on the rig.

| Step | fd1fa6e | 0.1.0 | 0.2.0 | 0.3.0 |
|---|---|---|---|---|
| Rows, label and `verify` with this release, before and after | Intact | Intact | Intact | Intact |
| A new node beside the old one | Refused | Refused | Refused | Starts |
| Finalization beside the old node | Refused | Refused | Refused | Refused |
| Old `sql`, `gc`, forced import, creation over the tombstone | Refused | Refused | Refused | Refused |
| Old `import --update`, `backup` | No such command | No such command | Refused | Refused |
| An old node | Starts; write refused | Starts; write refused | Does not start | Does not start |
| Old creation of a new name | Succeeds | Succeeds | Refused | Refused |

No refused command changed a manifest. The last row cannot be closed:
[no stored object stops 0.1.0 at its start](bugs/old-node-repeats-key.md).

With the profile `reference` and 4 busy CPUs, one finalization of 3,000 databases took 7.5 s, and its repetition 4.7 s.

## Barriers beside running writers

A program of 0.3.0 wrote in a loop during the finalization: running, paused, paused with a write in flight, and paused with a lease.
In all six runs it changed no manifest afterwards, and each acknowledged row was stored. Beside a program of this release that wrote
without a pause, 32 of 32 finalizations succeeded, though many took as long as their last attempts. Times before the barrier selected
the same versions in the store and in its backup.

A barrier sets `write_time`, which index preload takes for the last use. So a node with an empty cache ranks the databases by the
order of their barriers, until each is used again. That matters only if its cache cannot hold all indexes. `state_time` would not
be better, because it ignores the takeovers of tenants that only read.

## The upgrade under load

The fault test started on 0.3.0, and then upgraded, rolled back, upgraded and finalized. It ran on 4 busy CPUs, with
`--nodes 4 --clients 48 --script-clients 8 --isolated-rounds 0 --faults 12 --busy-machine`.

| Run | Commits | Violations |
|---|---|---|
| Every role ran during the upgrade | 83,551 | Too few commits; `key_saved_despite_failure` 44 times |
| The keyed role started after it | 97,082 | Too few commits: the minimum is 100,000 |

All 44 occurred while a node of 0.3.0 was running, and none in the 1,944 keyed operations after finalization. That
release does not make the failure of a key final, so this rule holds only once every node is upgraded.

## Fixtures

| Directory in `tests/fixtures` | Written by |
|---|---|
| `format-1` | b305131, two hours before fd1fa6e |
| `format-1-thinned` | A build of format 1; its script records no commit |
| `format-2` | The release of format 2 (a23bdae), by its commit message |
| `format-3`, with its backup | 0.2.0 |
| `format-3-release-0.3.0`, with its backup | 0.3.0 |
