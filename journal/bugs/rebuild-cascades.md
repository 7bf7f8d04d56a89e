# A table rebuild deleted child rows, or committed orphans

Models testing applications, clients and the known caveats found these. In each, `ForeignKeyPolicy` wrongly
concluded that a drop or a commit needed no protection.

| Report and test | Symptom | Cause | Fix |
|---|---|---|---|
| `application/self_reference_rebuild_loses_rows` | The drop of a self-referencing table cascaded, and its triggers deleted rows of other tables. | `FindChildTable` skipped self-references. | It includes them, so their orphans are checked too (`test_rebuild_commits_no_orphan_of_self_reference`). |
| `known/drop_cascades_across_affinities` | Every child row was deleted. | SQLite finds a parent with the parent's affinity, but an action's rows with the child's. Only the first comparison was made. | Both are made. That covers a text key `'01'` too (`test_rebuild_keeps_children_of_other_affinity`). |
| `known/release_skips_orphan_check` | An orphan committed. | A passed check, at a `RELEASE` or an enforced write, counted until the commit. | Every unenforced change requires the check again (`test_unenforced_write_after_enforced_write_is_checked`). A `RELEASE` inside `BEGIN` cannot commit, and no longer checks. |
| `clients/baton_cascades_on_previous_release` | A rebuild cascaded after its stream had moved to a23bdae. | The baton said "on" for the default, which that release reads as the stream's own pragma. | The baton says "default". The value 2 of a23bdae, which was refused, is read as on. |
| `test_check_finds_parent_rows_as_sqlite_does` | A drop committed orphans. | A view counted as a parent, and the collation in `PRIMARY KEY(a COLLATE NOCASE)` was ignored. | Only an ordinary table counts, and its index gives the collation. |
| `test_conditional_drop_ignores_missing_schema` | `DROP TABLE IF EXISTS missing.t` failed. | The policy queried that schema. | It is skipped. |

Reading the code also showed that a name whose text could not be allocated read as empty, which would skip
the check. `VisitQueryRows` now fails. That was not reproduced.

The reference of the session test modelled the first and third behavior, and was changed with them.

**Cost:** a drop makes a second query for each key whose child rows match no parent. Rebuilding a
self-referencing table reads its keys twice, and is refused while the transaction has deferred violations if
the key has a delete action. If nodes differ in `--foreign-keys`, which the manual rules out, a stream that
moves from `on` to `off` loses its own `ON`.
