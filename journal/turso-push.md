# Pushes of @tursodatabase/sync

## Problem

Up to 0.4.0, a push ran as an ordinary batch. But it is a log of changed rows, and the client (0.7.2, `send_push_batch`) assumes three things of
the server: that nothing repeats or undoes those rows, that its row in `turso_sync_last_change_id` never goes back, and that no other push of its own commits between its query of that
row and its batch. `TursoPush` now runs both requests. The bugs are in [turso-push-changes-other-rows.md](bugs/turso-push-changes-other-rows.md).

## The client's log is incomplete

The first implementation ran no trigger and no foreign key action, on the assumption that the batch has their rows. The tests with the real package refuted that.
In the table `turso_cdc`, a statement's own records take the ids of records that its triggers and actions have written:

| Statement, with a trigger that inserts one row | Trigger rows on the replica | In the batch |
|---|---|---|
| `INSERT` of one row | 1 | 1 |
| `DELETE` or upsert of one row | 1 | 0, or 1 after `BEGIN` |
| `INSERT` or `UPDATE` of four rows | 4 | 2, or 1 after `BEGIN` |

A cascading `DELETE` of a parent with one child sends only the parent. So that design lost audit rows, and refused the commonest delete. The database must compute both effects itself.

The omissions have an order. A statement arrives as the indirect changes (of triggers and actions) that precede its first row, all its direct changes, and the last of its other indirect ones.

## Foreign keys

| Option | Assessment |
|---|---|
| No actions | Built and discarded, as above. |
| Keys off, and `OrphanCheck` at the commit | Not built. It scans every child table twice, for each push. |
| Run the actions at the commit, in the node's own SQL, for the rows that are orphans by then | Built and discarded: [six bugs](bugs/turso-push-misjudges-effects.md), from the delay and from differences to SQLite. |
| SQLite runs the actions at once, unless the push inserts the parent again and has no write of the action | Built and discarded: [it kept the children of a reused rowid](bugs/push-takes-reused-rowid-for-replace.md). |
| Tell `REPLACE` from `DELETE` and `INSERT` by the change ids | Not possible. A batch has only its last id, and no transaction boundaries. Inside `BEGIN`, even the client's log is the same. |
| Infer the action from the child rows in the batch | Not built. Two children send one `DELETE`, as does a program without foreign keys that deletes one of them. |
| SQLite runs the actions at once, and the push is refused if it is also valid without one | Chosen: `ChildRowGuard`. |

With one child, these send the same `DELETE` and `INSERT` of the parent, and nothing else (client 0.7.2):

| Statements | Child with foreign keys off | With them on | `DELETE` trigger |
|---|---|---|---|
| `DELETE`, `INSERT` | Stays | Deleted | Fires |
| `REPLACE` | Stays | Deleted | Does not fire |
| Upsert that assigns an integer key | Stays | Stays | Does not fire |

A temporary trigger on each child table observes the rows of an `ON DELETE` or `ON UPDATE` action, whichever change has caused it. If the push later deletes or inserts that row, or assigns all columns that the action has set, both readings end alike, unless a trigger depends on the difference.
For any other row, the guard applies the push's later updates to the old foreign key. After the last change, a query looks for that parent, with SQLite's own
affinity and collation. Without one, the other reading leaves an orphan, which the database cannot hold. With one, or with a NULL in that key, the push is refused.
The guard once suppressed an action whose child the push moved, and took a pushed insert as proof of a cascade. [Both were guesses](bugs/push-remedies-lose-rows.md), and are deleted.
The flag of `SQLITE_CHANGESETAPPLY_FKNOACTION` would need a reload of the schema at each switch.

Random pushes refuted a wider rule, that any later `UPDATE` of a child shows that the replica has kept it. The updates of an `AFTER INSERT` trigger arrive before their row's insert, and a
`SET NULL` can arrive without the later cascade that deletes its row.

## Triggers

| Option | Assessment |
|---|---|
| No triggers | Built and discarded, as above. Any `data` token could also have bypassed a trigger with this batch. |
| Skip each change that a trigger can have made, if a trigger writes its values at some time | Built (b79ffd20) and discarded. It lost direct writes, and skipped the causes of triggers. |
| Compare each row with its last pushed value at the commit | Not built. After an insert of two orders, the last pushed stock is that of the first. |
| Skip a change only for one adjacent write of the database's own trigger, which a trial run finds | Built (5c721593, a8a590a4) and discarded. It passed 600 random seeds, and still [lost direct writes](bugs/turso-push-misjudges-effects.md). |
| Run every change, and refuse where a trigger's write can be applied twice | Chosen. |

The client does not mark the rows of triggers, and a program can make the same writes directly. So each rule that skips a change loses some valid write, and reports success. A refusal is visible, and the program,
which knows its tables, can resolve it with `transform`.

`ListTriggerConflicts` finds the statements of triggers that are not idempotent and write what the push writes: a plain insert, or a column that is computed from itself. That analysis is lexical, and is repeated after each DDL statement.
`TriggerConflictDetector` learns from `sqlite3_trace_v2` whether SQLite runs one of them, so a trigger whose `WHEN` is false refuses nothing. Nor does a pushed change [without an effect](bugs/push-refuses-ordinary-programs.md).

`REPLACE`, an upsert that assigns an integer key, and `DELETE` followed by `INSERT` fire three different sets of triggers, and are the same batch. The node fires those of the last, as 0.4.0 did, and `ReplacementGuard` refuses the push if a trigger
[writes in one reading and not in another](bugs/push-runs-effects-that-replica-lacks.md), unless a trial of each reading leaves the same rows. The two changes of a `REPLACE` were adjacent in each of 40 combinations of triggers, cascades and transactions, so a pair that is apart is a real `DELETE`, unless only the `DELETE`s for the table's other unique keys lie between.
Treating the pair as one update lost the `DELETE` trigger's row whenever a new row reused the rowid.

The batches are equal only for the schema as it is. With triggers that make four marker writes each, a model got five different batches for an insert, both upserts, `REPLACE`, and `DELETE` with `INSERT`.
A pull already serves altered pages, so it could serve such triggers. That is possible, and not built.

## Schema changes

The client names a change's values by the replica's final schema, and sends no rename. `row_identity_check.h` refuses the cases that a node can recognize.
[The others are open](bugs/push-misreads-changed-schema.md).

## The position

| Option | Assessment |
|---|---|
| Write the rows into the replacing content | Not built. Restore, import, fork, creation and undelete would each have to run SQL before they publish, and a restore by 0.4.0 would not. |
| Only in the manifest | The client reads the row from the pages of a pull, and the pull names no client. |
| In the manifest too, and back into the table by the next push or pull | Built and discarded: [a pull must not commit](bugs/pull-committed-push-positions.md). |
| In the manifest too, and into the pages that a pull serves | Chosen. The push's own manifest write carries the record, so a commit gains no request. 0.4.0 keeps the fields. |

The query and the batch use the higher of the row and the record. The client numbers its changes again during each pull, so only its first pull after a replacement needs its row. For that pull,
SQLite writes the records to a `WritablePageSource`, in memory. The revision lists the changed pages, and the next pull sends their stored images.
The records are limited to 32 KiB, about 570 clients, and hold only the client's name, its random id and two numbers.

A batch names only its last change id. So a push that timed out can commit between the query and the batch of the next one, which still advances the id.
`PushTracker` remembers each query's answer and a hash of the last batch. A false positive, as for equal batches under `pushOperationsThreshold`, fails one `push()`.
If the database moves between the two requests, only the count of changes is compared with the ids.

## What no node can detect

A pull that was downloaded before a push, and is applied after it, makes the client renumber the pushed changes as new ones. The next batch equals that of a program which
has made the same changes twice, so dropping it would lose valid rows. Serving a `turso_cdc` table whose ids encode the version would reveal the case, but the client
repeats an upsert as `DELETE` and `INSERT`, so a node could only refuse the replica for good. A long poll causes the overlap in normal use, so a pull that waits is refused for a token that can write, once the
database has had a push since its last replacement. The pull names no client, so that also refuses such a replica that never pushes.
