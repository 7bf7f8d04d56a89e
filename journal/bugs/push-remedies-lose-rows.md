# The remedies for a refused push lost rows, and its guard guessed

Found by a model that tested the fourth version of [the push](../turso-push.md), in nine reports. That version was not released.

| Symptom | Cause | Fix |
|---|---|---|
| The advised remote `DELETE` lost a child that the push had moved | It ran before the push's earlier changes | One remedy |
| The advised rewrite deleted the children of an upsert | A pull repeats an upsert as `DELETE` and `INSERT` | One remedy |
| The advised skip omitted `INSERT` triggers | The insert became an update | One remedy |
| The advised `UPDATE` broke all later pushes | The client cannot encode an update of an `INTEGER PRIMARY KEY` | One remedy |
| No remedy worked for a push with DDL that creates and deletes a parent | `transform` aborts at DDL, and the database lacks that parent | One remedy |
| A composite key was not set to NULL | The guard suppressed the action if the push assigned a part of the key | The guard only observes |
| A child that a trigger had created again kept its deleted content | The guard suppressed the cascade if the push moved the child | The guard only observes |
| A child's upsert deleted its own children, as in 0.4.0 | The guard took each insert for a new row | That exception is deleted |
| `REPLACE` fired `DELETE` triggers, as in 0.4.0 | A cascade preceded the child's pair, or a second conflict's `DELETE` separated the pair | Both are refused |

**The remedy.** Each former one changed a single statement, and was right for one reading only. Now the user copies the replica's changed rows in one transaction without foreign keys and triggers, and
creates a new replica. That depends on no reading.

**Cost.** The remedy is manual work, and needs a token that can change the schema. More pushes are refused: one that moves a child after the `DELETE` of its parent, and one that inserts a cascaded child's key again
if that child had children or its table has triggers. With foreign keys on, 0.4.0 saves the last exactly, but a program without them sends the same batch for an upsert.

**Open.** 0.4.0 has the same results, and a valid program sends the same batch.

| Test | Problem |
|---|---|
| `test_push_fires_trigger_of_omitted_set_null` | `SET NULL` fires `UPDATE` triggers, also if the replica has only moved the child. With foreign keys on, the action's own rows arrive as such updates. |
| `test_push_omits_conflict_policy_of_trigger` | `REPLACE` overrides a trigger's `OR IGNORE`, and arrives as an insert without some of the trigger's rows. |

A `DELETE` that `transform` has rewritten still runs unchecked, as the program's own SQL.

**Tests.** `tests/regressions/clients/test_turso_push_reused_keys.py` has each report, takes the remedy after each refusal, and compares all rows. Its random pushes gained upserts of children, composite keys,
second conflicts, pulls and two triggers. With 80 seeds, half without foreign keys, 2,476 of 3,200 pushes were saved at once and 724 after the remedy, all exactly.
Earlier runs found the second open case, the known one of an upsert's `INSERT` trigger, and a refusal with the advice for orphans: a replaced parent's child was referenced, and the parent then deleted.
The generator omits the first two, and the last now gets this refusal.
