# A push ran actions and triggers that its replica had not run

Found by models that tested [the push](../turso-push.md) with the real client, and left open in [the previous entry](push-misreads-changed-schema.md).
Random pushes found the third row during this fix, and a model that read the guard found the next two. Each case is now refused, and saves nothing.

| Symptom | Cause | Rule |
|---|---|---|
| `ON UPDATE` moved children, or a cascade after an `UPDATE` trigger deleted one, only in the database | The guard observed only the actions of a pushed `DELETE` | `ChildRowGuard` observes every action, whichever change has caused it |
| `SET NULL` fired a child's trigger, although the replica had only moved the child | A later assignment counted as an overwrite | It does not undo the writes of a trigger |
| A child's `DELETE` trigger read the key that an action had assigned | Likewise for a later `DELETE` | No trigger may read that key before the replica's own record of the action |
| `SET NULL` kept a child that the parent's trigger had deleted on the replica | The guard took it for an orphan of the other reading | Such a trigger makes the action ambiguous |
| The parent's `AFTER` trigger archived no children, which the replica had deleted later | The cascade preceded that trigger | Likewise for each trigger of another table that reads the children, if the push changes such a child |
| `REPLACE` fired `DELETE` triggers for a row with another key, or one that is equal under `NOCASE` | Only the bytes of the primary key were compared | `ReplacementGuard` asks SQLite whether the row conflicts with the insert on any unique key |
| An upsert that assigns an integer key fired `INSERT` instead of `UPDATE` triggers | Only `DELETE` triggers were checked | That pair is refused if any of the three kinds writes |
| A trigger's `OR IGNORE` or `REPLACE` was applied twice | Any conflict clause counted as idempotent | It needs a fixed unique key, and no value that is computed from its own table |
| A trigger's row overwrote another client's | The database's trigger did not fire, because its row was missing or its `WHEN` false | A change without a row counts as firing its triggers, and an insert that can be a trigger's must not overwrite a row |

**Accepted now.** A trigger such as `SET title = replace(new.title, ' ', '-') WHERE id = new.id`, if the stored value is a fixed point of its expression after each pushed `UPDATE`.
Every direct change is in the push, so each pushed row of the trigger is such a fixed point too. That needs a change which assigns the column, and no other indirect write, which could fire it for another row.
Inserts and updates of a table that the push then drops are skipped, if nothing else can read it. Other values without a column get the remedy instead of a syntax error.

**Cost.** Many refused pushes had only one result, and are [accepted now](push-refuses-ordinary-programs.md). The widest case was `REPLACE`, or a reused rowid directly after its `DELETE`, on a table with an `INTEGER PRIMARY KEY` and an `INSERT` or `UPDATE` trigger that writes.
Every push now lists the foreign keys. With a chain of 50 tables that have actions, the median of 200 one-row pushes to a local node rose from 12.9, 9.4 and 7.6 ms to 15.0, 11.1 and 9.7 ms, in alternating runs on a loaded machine.
With keys that reference a column other than the primary key, it rose from 10.4, 12.0 and 7.6 ms to 17.3, 12.8 and 10.3 ms.

**Open.**

| Test | Why no rule is right |
|---|---|
| `test_push_overwrites_row_with_same_automatic_id` | An `INSERT` and an upsert of an existing row have the same text. Only the replica's version tells them apart. A push does not name it, but an unchanged `pull_gen` shows that the replica has not pulled since its last push, and so lacks each later row. That would cover some collisions, and is not built. |
| Repeated pushes after a purge | The batch equals the first of a replica that has pulled and never pushed, and a purge must leave no record of the client. |
| `test_push_saves_cascade_to_primary_key` | Without foreign keys, a program moves child (c, 1) to (b, 1), renames parent a to b, moves (a, 1) to (d, 1), and renames c to d. Two cascades send the same batch, with the rows' other columns swapped. |
| `test_push_saves_cascade_in_table_without_key` | The rowid of a cascaded row in the database can be that of a directly deleted row on the replica, after an insert without a pull, or a `VACUUM`. |
| `test_push_saves_insert_before_drop` | If only the last columns are dropped, a rewritten statement would be right. A session runs only the statements of its request, so that is not built. |
| `test_push_overwrites_counter_of_unfired_trigger` | The batch equals a direct update of the counter beside a change whose `WHEN` is false on both sides. |
| `test_push_omits_setting_of_foreign_keys` | A child's own trigger can read its siblings between their cascade and their pushed `DELETE`. Refusing that is possible, and not built: it would also refuse the usual triggers that recompute a total after each insert and delete, whose result is the same. |
| `test_push_omits_conflict_policy_of_trigger` | The client also lets `INSERT OR IGNORE` override a trigger's upsert, and sends a plain insert. |

The errors of the two cascades name the change to skip with `transform`, and a test takes each remedy.

**Tests.** `tests/regressions/clients/test_turso_push_actions.py`, whose random pushes have these schemas, and `test_turso_push_schema_changes.py`.
