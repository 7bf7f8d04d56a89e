# The recomputation of a STORED column quotes its row's nested JSON (open)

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

**Tests:** `test_NAME` for each report. `test_import_keeps_nested_json[sibling-trigger]` and `test_recomputed_row_changes_derived_value` are expected to fail.
