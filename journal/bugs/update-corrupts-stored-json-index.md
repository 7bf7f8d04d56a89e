# An UPDATE corrupts the index of a STORED JSON column

**Found by:** a model testing the clients: `update_corrupts_index_of_stored_json`.

**Symptom:** `summary AS (json_object('tags', tags)) STORED` has an index, and a row is inserted with `json('[1]')`. After an `UPDATE` of
another column, the index has `{"tags":[1]}` and the table `{"tags":"[1]"}`. `integrity_check` fails.

**Cause:** an inserted value has a JSON subtype that the saved row lacks. SQLite recomputes every `STORED` column in an `UPDATE`, but
updates only the indexes that depend on an assigned column. The shells of 3.40.1 and 3.53.4 do the same without Coldpage.

| Attempt | Result |
|---|---|
| Recompute such values in an import, as 68d8f78 does | That build keeps an imported index consistent, but changes the application's values, and so fails `test_stored_value_of_same_version_is_kept`. Rows inserted on its nodes still corrupt the index. |
| A temporary `BEFORE UPDATE` trigger that assigns `tags = tags` in such a row, tried in both shells | The index stays consistent, but the application's `UPDATE OF tags` trigger fires and writes a row, and `total_changes()` is 4 instead of 2. The value still changes. |

Refusing the index would reject every such schema, also those that never get a value with the subtype. With `json(tags)` in the
expression, the value and the index stay correct.

**Test:** `test_update_corrupts_index_of_stored_json`, an expected failure.

The same model found `chained_json_column_refuses_index`: `CREATE INDEX` was refused on a column derived from such a value.
The [index check](index-check-omissions.md) now also computes the expression with the subtype. The test has that name.

**Superseded.** Release 0.4.0 [keeps `STORED` values and checks each commit](../stored-columns.md). The recomputation and its tests are deleted.
