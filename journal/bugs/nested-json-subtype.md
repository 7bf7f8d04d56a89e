# SQLite 3.54.1 turns a subquery's JSON into a string

Found by a model testing upgrades. Report: `recovery/upgrade_changes_nested_json`.

**Symptom.** `json_object('tags', (SELECT json_group_array(name) ...))` nests an array on a23bdae, and a
string since 68d8f78, also in existing views and triggers.

**Cause.** SQLite's check-in 8ab55e0185 removes the subtype on purpose, because it depended on the plan.

| Option | Result |
|---|---|
| 3.54.0 | Linked with conda-forge's build, the programs pass this test, but give wrong answers that 3.54.1 does not. `sum(amount ORDER BY rank)` over a join of two tables returned the sum of `rank`. `SELECT p FROM (SELECT p FROM t ORDER BY p LIMIT 2) GROUP BY p ORDER BY p DESC LIMIT 1` returned the smaller value, as in 3.53.4. |
| 3.55.0 | Also removes the subtype. conda-forge had no build of it on 2027-01-08. |
| A compile option or setting | None guards the change. |
| Wrapping subqueries in `json()` for the user | Turns plain text into JSON or an error, and does not reach stored views and triggers. |

The manual has the remedy, and a query that lists the views and triggers to review. Its first pattern missed `VALUES`,
aliases and columns of views, so it now lists all that call a JSON function (`test_manual_query_lists_nested_json`).

**Test.** `test_result_equals_that_of_local_file[json_of_subquery]` gets the same text from a local file with that SQLite.
