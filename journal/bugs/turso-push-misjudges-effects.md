# A push lost direct writes, and ran foreign key actions too late

Found twice by a model that tested the fix of [turso-push-changes-other-rows.md](turso-push-changes-other-rows.md). Both attempts guessed which changes of a push the replica's triggers had made, and skipped them.
Neither was released. The design is in [turso-push.md](../turso-push.md).

**First attempt (b79ffd20).** It skipped each change that a trigger could have made, and ran foreign key actions at the commit.

| Reports | Symptom | Cause |
|---|---|---|
| `push_drops_direct_update`, `push_drops_direct_insert` | An acknowledged push omitted a direct write | Any write of those values by a trigger satisfied the check |
| `push_refuses_normalized_column` | Each update of a column that a trigger trims was refused | The trigger's cause was skipped |
| `push_keeps_cascaded_grandchild`, `push_ignores_reused_unique_value`, `push_refuses_reused_unique_value` | Deleted rows stayed, and a new one was lost or refused | Actions ran at the commit |
| `push_skips_cascade_beside_orphan`, `push_refuses_cascade_with_other_affinity`, `push_refuses_cascade_of_new_table` | No cascade ran | The node's SQL for actions trusted SQLite's violation counter, compared without affinity, and predated the push's DDL |

**Second attempt (5c721593, a8a590a4).** SQLite ran the actions, and trial runs matched each skipped change with one write of a trigger. It passed 600 random seeds. Then 17 scripts failed, 12 of them with a push that 0.4.0 saves correctly.

| Reports | Symptom | Cause |
|---|---|---|
| `push_loses_move_before_update_cascade`, `push_loses_update_before_conditional_trigger`, `push_deletes_row_updated_before_trigger`, `push_loses_move_before_delete_trigger`, `push_loses_update_of_ensured_row`, `push_refuses_insert_before_ignoring_trigger` | A direct write was lost or refused | The trial ran without that write, so the trigger wrote its row |
| `push_keeps_deleted_row_after_cascade`, `push_loses_update_after_set_null`, `push_loses_update_after_volatile_trigger`, `push_loses_timestamp_after_upsert` | A direct write was lost | It resembled an earlier write of a trigger or an action |
| `push_skips_delete_trigger_of_reused_rowid` | A `DELETE` trigger did not fire | An insert with the same rowid made it an update |
| `push_repeats_trigger_row_after_failed_trial`, `push_repeats_trigger_rows_after_direct_inserts` | A trigger's row was saved twice | A cached trial was stale |

**Fix.** The filter and the trials are deleted. Every change runs, and a push is refused if it fires a trigger whose write is not idempotent and can be in the push too.

**Cost.** Such a trigger needs the client's option `transform`, also where the push's own write was direct. So these scripts now get that refusal, and save nothing: `push_drops_direct_update` (which 0.4.0 saves correctly), `push_drops_direct_insert`,
the two `push_repeats_trigger_*`, `push_refuses_insert_after_delete_trigger` (likewise), `push_refuses_reorder_before_insert` and `push_refuses_valid_order_after_trial_rollback`.
A statement that runs and writes no row, as with `WHERE NOT EXISTS`, is refused too.

**Open.** In each case a valid program sends the same batch, and 0.4.0 has the same result.

| Test | Problem |
|---|---|
| `test_push_omits_schema_change` (`push_omits_table_rename`) | The client sends neither `RENAME TO` nor the DDL of triggers. |
| `test_pushed_replacement_fires_delete_trigger` | `REPLACE` of a row with another primary key arrives as `DELETE` and `INSERT`. |
| `test_push_overwrites_audit_row_of_other_client` | The database's trigger does not fire, so the replica's trigger row is a direct upsert. |
| `test_push_repeats_ignoring_trigger_without_key` | `OR IGNORE` counts as idempotent, although no constraint can conflict. |

**Tests.** `tests/regressions/clients/test_turso_push_effects.py`. Its random pushes must give the replica's rows, or a refusal that saves nothing. `PUSH_SEED_COUNT` extends them.
