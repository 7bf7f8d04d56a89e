# A push lost direct writes, and ran foreign key actions too late

Found by a model that tested the fix of [turso-push-changes-other-rows.md](turso-push-changes-other-rows.md). That fix caused all of these, except that 0.4.0 refused the push of `push_drops_direct_insert`.
None was released. The design is in [turso-push.md](../turso-push.md).

| Reports | Symptom | Cause | Fix |
|---|---|---|---|
| `push_drops_direct_update`, `push_drops_direct_insert` | An acknowledged push omitted a direct write | Each change that a trigger could have made was skipped, and any write of those values satisfied the check | One adjacent write accounts for one change |
| `push_refuses_normalized_column` | Each update of a column that a trigger trims was refused | The trigger's cause was skipped | The same |
| `push_keeps_cascaded_grandchild`, `push_ignores_reused_unique_value`, `push_refuses_reused_unique_value` | Deleted rows stayed, and a new one was lost or refused | Actions ran at the commit | SQLite runs them at once |
| `push_skips_cascade_beside_orphan`, `push_refuses_cascade_with_other_affinity`, `push_refuses_cascade_of_new_table` | No cascade ran | The node's SQL for actions trusted SQLite's violation counter, compared without affinity, and predated the push's DDL | That SQL is deleted |
| From the same review | `REPLACE` lost the row of its `INSERT` trigger if the table had a `DELETE` trigger | It ran as an update | Only with an integer key, where it can be an upsert |

**Failed attempts.** The new random test refuted two. A trial matched changes of other values across an unmatched one, which refused valid pushes. And it expected the writes of a cascade before their `DELETE`,
which repeated audit rows.

**Cost.** A cause runs once more for each trial. On a busy machine, 10,000 updates of a column that a trigger rewrites took 8.1 s instead of 0.4.0's 1.4 s, and 10,000 inserts and deletes with audit triggers 3.3 s instead of 2.0 s.
A direct insert is refused if it equals a trigger's row in a table without a key, or shares a value with an unsent one that directly precedes it. A replica with foreign keys off that moves only some children of a deleted
parent must correct the others.

**Open.** In each case a valid program sends the same batch.

| Test | Problem |
|---|---|
| `test_push_omits_schema_change` (`push_omits_table_rename`) | The client sends neither `RENAME TO` nor the DDL of triggers, as with 0.4.0. |
| `test_push_drops_insert_that_equals_unsent_trigger_row` | Without `BEGIN`, the client omits the trigger's row, and after `BEGIN` it sends the same insert. |
| `test_push_overwrites_counter_with_value_of_delete_trigger` | A counter that follows its cause, with another value than the database's, equals a direct update. It wins, as with 0.4.0. |

A pull still fires the triggers of unpushed changes twice on the replica. The next push is refused where the batch shows that.

**Tests.** `tests/regressions/clients/test_turso_push_effects.py`. `PUSH_SEED_COUNT` extends its comparison of random pushes with the replica. 600 seeds of 25 pushes passed.
