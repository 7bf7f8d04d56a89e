# A STORED value that is derived from nested JSON was rewritten

**Found by:** a model testing the extension (`import_keeps_stored_value`, `unrelated_write_keeps_stored_value`), and the model that wrote
the [first fix](index-check-omissions.md).

**Symptom:** an import, or a write to another table, changed `json_set('{}', '$.a', groups) ->> '$.a[0]'` from `x` to NULL, with one SQLite version.
`CREATE INDEX` was refused.

**Cause:** the check computes an expression with the JSON subtype on sets of its inputs. It omitted an input that is named by an unquoted keyword,
the inputs of a `VIRTUAL` column, and most sets of more than four inputs.

**Fix:** a keyword counts as a column where an operand must begin. In the other two cases, a value is not stale if its row has JSON text
that the computed sets do not cover.

**Cost (open):** such a value is also kept if another version did compute it differently. An `UPDATE` then corrupts its index, as in SQLite
(`test_unknown_subtype_hides_stale_value`).

**Remaining:** if another `STORED` column of the row is stale, its [recomputation](recomputation-quotes-nested-json.md) still changes the value
(`test_recomputed_row_changes_derived_value`).

**Tests:** `test_derived_stored_value_is_kept`, and `test_stale_value_of_json_inputs_is_recomputed` for the limits of the tolerance.

A model testing this fix found two more cases, in `test_correct_derived_value_counts_as_stale`. A keyword after `||` now also counts as a column.
The cases `nested_length` are **open**, and expected to fail: an outermost JSON constructor is assumed to differ only in quotes, although its argument can be
derived from over four inputs.

**Failed attempt:** 2aa2e78 narrowed that assumption, and substituted the definitions of extracted `VIRTUAL` columns. It kept stale values in ordinary
constructed JSON, and [was undone](recomputation-quotes-nested-json.md).

**Superseded.** Release 0.4.0 [keeps `STORED` values and checks each commit](../stored-columns.md). The recomputation and its tests are deleted.
