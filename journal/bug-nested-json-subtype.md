# SQLite 3.54.1 turns a subquery's JSON into a string (open)

Found by a model testing upgrades. Report: `recovery/upgrade_changes_nested_json`.

**Symptom.** `json_object('tags', (SELECT json_group_array(name) ...))` nests an array on a23bdae, and a
string since 68d8f78, also in existing views and triggers.

**Cause.** SQLite's check-in 8ab55e0185 removes the subtype on purpose, because it depended on the plan.

| Option | Result |
|---|---|
| 3.54.0 | Keeps the subtype. By SQLite's log, it lacks 3.54.1's fixes of wrong answers: an aggregate with `ORDER BY` that reads another column, a flattened `RIGHT JOIN`, and a reused register. It would also change the answers that 68d8f78 gives. |
| 3.55.0 | Also removes the subtype. |
| A compile option or setting | None guards the change. |
| Wrapping subqueries in `json()` for the user | Turns plain text into JSON or an error, and does not reach stored views and triggers. |

The manual has the remedy, and a query that lists the views and triggers to review.

**Test.** `test_upgrade_changes_nested_json`, expected to fail.
