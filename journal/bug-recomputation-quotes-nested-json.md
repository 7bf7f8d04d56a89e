# The recomputation of a STORED column quotes its row's nested JSON

**Found by:** a model testing the operator's tools: `import_keeps_nested_json` and `create_index_accepts_nested_jsonb`.

**Symptom:** beside a stale `round()` column, import turned a stored `{"x":{"k":1}}` into an object with a string.

**Cause:** an `UPDATE` recomputes every `STORED` column of its row, and a saved input has lost its JSON subtype. The other cases of these reports were
[the check's](bug-index-check-omissions.md), which took JSONB and derived values for stale.

**Failed attempt:** in 59393a9, that `UPDATE` assigned each input of a JSON column, as `json(input)` where this left the input unchanged and reproduced a stored
value. SQLite then rewrote every index on those inputs. A model testing that fix found these regressions, so it was undone. Each has the test `test_NAME`.

| Report | Symptom |
|---|---|
| `recomputation_corrupts_json_index` | Keys were computed with the subtype, and lookups missed rows |
| `recomputation_corrupts_application_index` | An index on a replaced `lower` got the built-in function's key |
| `recomputation_unquotes_text` | An irrelevant input got the subtype, so `{"zip":"94107"}` became `{"zip":94107}` |
| `recomputation_refuses_import`, `recomputation_blocks_unrelated_write` | An index with the application's collation or function made the `UPDATE` fail |

**Fix:** the stale rows are grouped by which of their `STORED` values differ only by a subtype. During each group's `UPDATE`, `writable_schema` makes those columns
ordinary ones, unless they read a stale column. No input is assigned, and the table's SQL is restored in the same transaction.

**Cost:** for a table that constructs JSON, one more scan, and for each group a scan and two schema loads. A value whose [subtypes are unknown](bug-derived-stored-value-rewritten.md) is
now also kept in a recomputed row.

**Tests:** `test_NAME` for each report, `test_import_keeps_nested_json`, `test_recomputed_row_changes_derived_value`, `test_first_write_keeps_json_and_schema`.
Random tables of 3.40.1, with indexes and full-text tables, were imported or first written, and compared with the same script on stock SQLite 3.53. All 300 agreed.
Without this fix and the two for derived values, 29 of 200 did.

**Remaining:** a JSON column that is itself stale, or reads a stale one, is recomputed without the subtype (`test_stale_json_column_quotes_its_input`, expected to fail).
