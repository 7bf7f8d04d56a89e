# A push discarded changes after a key was renamed, and other losses of pushes

Found by a model that tested the fifth version of [the push](../turso-push.md) with the real client. 0.4.0 has each loss too, except the remedy's.

| Symptom | Cause | Fix |
|---|---|---|
| After a key column was renamed, `UPDATE` and `DELETE` had no effect | SQLite reads an unknown `"id"` as a string | `CheckKeyColumns` refuses it |
| An `UPDATE` before `DROP COLUMN` wrote the next column | The client names values by the final schema | `CheckDroppedColumn` refuses it |
| The remedy reverted another client's update | It deleted and inserted whole rows | It assigns only the changed columns |
| `DELETE` before `DROP TABLE` was refused | The client falls back to the rowid | It is accepted if nothing can read the table in between |
| A moved child was lost after a `DELETE` trigger had deleted its parent | The guard followed only cascades | It follows triggers too |
| A child's upsert lost a column that the replica lacked | The guard took each insert for an overwrite | Refused |
| A child's `DELETE` trigger saw values from before its update | The cascade preceded both changes | Refused |
| A child's `DELETE` missed its row | `SET DEFAULT` had changed its primary key | Refused |
| A child with a NULL key was lost | The guard took another NULL key's insert for that row | Refused |

`SQLITE_DBCONFIG_DQS_DML` was not used for the first: it also applies to the bodies of triggers and views, which SQLite resolves with the statement.

**Cost.** Each pushed `UPDATE` and `DELETE` looks up its key columns in the parsed schema. That time was not measured. The last five refusals also apply where the
replica did run the action, because it sends the same batch.

**Open.** [A later fix](push-runs-effects-that-replica-lacks.md) refuses the third to fifth. The first five were cases of `test_acknowledged_push_equals_replica`, and the next two of `test_push_omits_effect_of_ddl`.

| Case | Why it is open |
|---|---|
| `divided_push` | The part with the parent's `DELETE` is a whole valid push, and commits before the node sees the next. |
| `update_or_replace` | With further columns, the batch equals that of a program which saves all columns. An `UPDATE` of only the key is [refused now](push-refuses-ordinary-programs.md). |
| `update_action` | With foreign keys on, the client can omit an action's rows too. The guard observes only `ON DELETE`. Observing `ON UPDATE` could refuse this case, and is not built. |
| `delete_by_update_trigger` | The guard attributes actions only to a pushed `DELETE`. During other statements, its triggers cannot tell `ON DELETE` from `ON UPDATE` or a direct write. A node could recognize the case, with more than a small check. |
| `nocase_replacement` | `IsReplacement` compares bytes. It would need the collations of the key's index, which is not built. |
| `rename_column` | The batch equals that of a second replica that adds the same column, whose error the client ignores. |
| `create_as_select` | The batch equals that of a plain `CREATE TABLE`. |
| `test_push_saves_cascade_to_primary_key` | Refused, though 0.4.0 saves it. The child's `UPDATE` has no old key, so a direct change of another row's key sends the same batch. Skipping it with `transform` works. |
| `test_push_saves_insert_before_drop` | The client sends more values than columns, so the push fails, as in 0.4.0. |

**Tests.** `test_turso_push_schema_changes.py` and `test_turso_push_reused_keys.py`, in `tests/regressions/clients/`. The latter takes the new remedy after each refusal.
