# The recomputation of a STORED column quotes its row's nested JSON

**Found by:** a model testing the operator's tools: `import_keeps_nested_json` and `create_index_accepts_nested_jsonb`.

**Symptom:** beside a stale `round()` column, import turned a stored `{"x":{"k":1}}` into an object with a string.

**Cause:** an `UPDATE` recomputes every `STORED` column of its row, and a saved input has lost its JSON subtype. The other cases of these reports were
[the check's](index-check-omissions.md), which took JSONB and derived values for stale.

**Failed attempt:** in 59393a9, that `UPDATE` assigned each input of a JSON column, as `json(input)` where this left the input unchanged and reproduced a stored
value. SQLite then rewrote every index on those inputs. A model testing that fix found these regressions, so it was undone. Each has the test `test_NAME`.

| Report | Symptom |
|---|---|
| `recomputation_corrupts_json_index` | Keys were computed with the subtype, and lookups missed rows |
| `recomputation_corrupts_application_index` | An index on a replaced `lower` got the built-in function's key |
| `recomputation_unquotes_text` | An irrelevant input got the subtype, so `{"zip":"94107"}` became `{"zip":94107}` |
| `recomputation_refuses_import`, `recomputation_blocks_unrelated_write` | An index with the application's collation or function made the `UPDATE` fail |

**Failed attempt (2aa2e78, undone):** the stale rows were grouped by which `STORED` values differed only by a subtype. During each group's `UPDATE`,
`writable_schema` made those columns ordinary ones. Its author's 300 random tables all agreed with stock SQLite. In the fuzzer of a model testing the fix, it
fixed 91 cases and broke 15. That model found four regressions, of which the first three corrupt an index in the next `UPDATE`:

| Test | Cause |
|---|---|
| `test_import_keeps_nested_generated_column` | A `STORED` column passes its subtype to the next in `INSERT` and `UPDATE`, but not in `SELECT`. A correct column was therefore made ordinary, and the next one quoted it |
| `test_import_recomputes_unverifiable_sibling` | A value with unknown subtypes was kept, although it differed in digits |
| `test_import_recomputes_conditional_construction` | A constructor inside `CASE` became subject to the input limit, which hid a stale value |
| `test_import_recomputes_rows_with_optional_json_inputs` | Each group took a table scan. With 100,000 rows and ten optional inputs, import failed with `LIMIT_EXCEEDED` after 27 s, where it had succeeded in 1.8 s |

It also still quoted a column that reads an unchanged derivative of a stale one (`test_recomputed_row_quotes_json_of_unchanged_inputs`). That test is expected
to fail, as are the attempt's `test_first_write_keeps_json_and_schema[saved]` and `test_stale_json_column_quotes_its_input`.

**Tests:** `test_NAME` for each report. `test_import_keeps_nested_json[sibling-trigger]` and `test_recomputed_row_changes_derived_value` are expected to fail.

**Superseded.** Release 0.4.0 [keeps `STORED` values and checks each commit](../stored-columns.md). The recomputation and its tests are deleted.
