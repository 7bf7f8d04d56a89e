# Jobs that nodes execute

## Problem

A migration or a scripted restore ran in one CLI process, which extrapolated to between 8 and 104 hours for two million tenants, while 200
nodes were idle. `sql --all` also printed its summary before the flushes and compactions of its databases, which then ran without output
in the engine's shutdown. The target is three databases a second for each node, with a cold p99 under 300 ms.

## Who does what

Only the last option was built. The others were rejected on paper.

| Option | Outcome |
|---|---|
| Each node lists and processes the names that placement gives it | Placement changes with membership, so no cursor says what is finished. Each node lists the whole store. |
| Nodes claim batches, each with its own object | Progress and the failure threshold need every batch's object. The claimant is rarely the owner, so it must forward or take active tenants over. |
| One coordinator sends each database through the router | One record has exact counts. The router already finds the owner, and handles failed nodes. |

At the target, the coordinator sends 600 small requests a second, from at most 1,024 threads. That was not measured with 200 nodes.

## Exactly once

The record is stored once a second, so a successor repeats some databases. The write itself must recognize that.

- A migration already saves its id in its transaction.
- A restore had nothing like it, and a second one would discard the commits since the first. An idempotency key was rejected, since a busy
  database can expire one after two minutes. The manifest now lists its last 8 runs, with the version that each replaced. That also gives an
  undo that is exact for each database. A restore to the run's start time would discard the commits of databases that the run never touched.
- A node that was paused inside a migration could apply it again after a later restore has removed the id. So it checks its lease and its
  coordinator's connection before each commit, as admin requests do.

## Rows

Stored results would need each tenant's key, and erasure with it. So a job stores none. A query with `--on-nodes` is dispatched by the command, which
receives the rows.

## Measurements

One run of `coldpage-bench jobs`, with the arguments [below](#one-run-on-20200-tenants), on three cores that also ran tests at times.

| Job on 20,200 tenants | Time | Databases a second for each node | Store requests a second | Wakes: p50, p99, maximum |
|---|---|---|---|---|
| Migration, 6 nodes, one killed | 339 s | 9.9 | 1,291 | 123, 184, 241 ms |
| Restore, 5 nodes, one killed | 465 s | 8.7 | 761 | 109, 174, 370 ms |

- The migration repeated 6 databases that had already been migrated, and counted them as skipped.
- Neither job reached its rate of 20. One sample during the restore showed the cores a quarter busy, so the limit is probably the 8 databases in
  progress for each node, at 0.8 to 0.9 s each.
- The restore's wakes took fewer rounds, since the nodes' caches were not dropped after the migration.
- Not measured: the same wakes without a job, and what the suppression of hydration and the limit under load gain by themselves.

## An independent test

A model that had not written the code killed, drained, paused and cut off four nodes at random during migrations, restores and undos of 150
databases, and paused and resumed each job. It also restored databases during concurrent writes, and compared the undo with the confirmed
commits. No write was repeated or lost. Its finds were elsewhere:

- [A past version's stream returned current rows](bugs/past-version-stream.md).
- [A job stored a row's text in an error](bugs/job-error-quotes-row.md).
- [An undo skipped databases silently](bugs/undo-skips-database.md).
- [`--into` refused a column named `rowid`](bugs/result-file-rowid.md).
- [A job's input was misread](bugs/job-input-misread.md).

## One run on 20,200 tenants

```sh
python3 tools/workload/generate.py /tmp/fleet --seed 23 --tenants 20000 --wakes-per-minute 600 --max-size-mb 30
coldpage-bench jobs /tmp/fleet --nodes 6 --rate 20 --wake-duration-s 180
```

This is one run on 20,200 tenants of 5 to 30 MB. The nodes, the load and the [test store](test-rig.md), with the `reference` profile and without TLS,
shared three cores. Ten tenants woke each second during the first 180 s of each job, and a node was killed after 30 s.

| Job | Nodes | Time | Databases a second for each initial node | Wakes | Their p50 and p99 |
|---|---|---|---|---|---|
| A migration that adds a table and an index | 6, then 5 | 339 s | 9.9 | 1,799 | 123 and 184 ms |
| Its restore | 5, then 4 | 465 s | 8.7 | 1,854 | 109 and 174 ms |

After each job, every tenant had exactly one write of it, and no wake got an error or a wrong answer. Larger tenants and clusters were not measured.
