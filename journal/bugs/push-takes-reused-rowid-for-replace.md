# A push took a reused rowid for a REPLACE

Found by a model that tested the third version of [the push](../turso-push.md), in nine reports. It was not released, and 0.4.0 saves each of them correctly.

**Symptom.** A replica deleted its newest parent, which had one child, and inserted a row without an id. The database kept
the child under the new parent, or did not set its key to NULL. A trigger's own `DELETE` of that child was ignored, and a
unique child key refused the push. In 1,477 random pushes with reinserted keys, 97 were wrong only in this version.

**Cause.** The client sends `REPLACE` as the same `DELETE` and `INSERT`, and omits the row of an action with one child.
`ChildRowGuard` guessed that the children stay. 0.4.0 guessed the opposite, and deleted the children of each replaced parent.

**Fix.** The guess is deleted. Actions and triggers run, and the push is refused if it does not determine a row that they have changed. The error named the row and a remedy for each reading, [until those lost rows](push-remedies-lose-rows.md).

**Cost.** `REPLACE` of a parent with children and an `ON DELETE` action is refused, and so is the reuse of its rowid. Some refused pushes have only one result:
if a trigger deletes the same children as the action, if a `DELETE` trigger recomputes a value that the `INSERT` trigger computes again, or if only a sibling's change shows what the replica did.

**Other refusals of valid pushes.**

| Push | State |
|---|---|
| It deletes a parent, and then changes its child table's key | Fixed. The guard reads the key from the schema, after each DDL statement. |
| An `INSERT` trigger normalizes a column with `replace` or `CASE` | Fixed. Its `NEW` row cannot contain its own write. |
| An `UPDATE` trigger does that | Still refused. `replace(a, 'x', 'xx')` and a `CASE` that toggles are not idempotent. |
| A cascade deletes several rows of a table without a primary key | Still refused. A direct `DELETE` of another row sends the same statement with a rowid. |

**Open.** A `REPLACE` that deletes a row with another primary key fires its `DELETE` trigger, and an upsert that assigns an integer key fires `INSERT` triggers, both as in 0.4.0.
With the option `transform`, the client aborts its process at a push that has DDL.

**Tests.** `tests/regressions/clients/test_turso_push_reused_keys.py` takes a remedy after each refusal, and compares all rows with the replica's. `PUSH_SEED_COUNT` extends its random pushes.
With 120 seeds, 3,964 of 4,800 pushes were saved at once and 836 after a remedy, all exactly. Another schema showed a bug of the client: with a self-referencing
`SET NULL` key, its cascade skips rows and leaves orphans, which the database deletes.
