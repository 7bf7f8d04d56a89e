# The recomputation of a STORED column quoted its row's nested JSON

**Found by:** a model testing the operator's tools: `import_keeps_nested_json` and `create_index_accepts_nested_jsonb`.

**Symptom:** beside a stale `round()` column, import turned a stored `{"x":{"k":1}}` into an object with a string.

**Cause:** an `UPDATE` recomputes every `STORED` column of its row, and a saved input has lost its JSON subtype. The other cases of these reports were
[the check's](bug-index-check-omissions.md), which took JSONB and derived values for stale.

**Fix:** that `UPDATE` assigns `json(input)` where this leaves the input unchanged and reproduces a stored value. It covers the check's combinations of inputs: all
sets of up to four, and otherwise single ones and all together.

**Cost:** more evaluations of those expressions in each recomputed row.

**Tests:** `test_NAME` for each report.
