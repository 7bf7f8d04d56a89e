# Down sections ran, and comments cut up sections

**Found by:** a model testing migrations. Reports: `cutover/down_section_runs`,
`known/down_marker_invisible_characters`, `cutover/comment_truncates_migration`,
`reports/migration_variable_stored_literally`.

**Symptom:** Rows were deleted, statements were skipped, or a variable's name was stored, with exit code 0.

**Cause:** Each comment was either a known marker or ignored.

**Fix:** A third class, the possible marker, refuses the file if reading it as a marker would select other statements.
Bytes outside ASCII count as spaces, and a CR ends a line. Variables of goose and Flyway are refused. The refusal
applies only to a database for which the file is pending, so applied directories keep working.

**Failed or rejected attempts:** More tool names would miss the next tool. Refusing while the directory is read would
stop fleets that already have the file.

**Cost:** Some ordinary comments, such as `-- Undo log` between statements, must be reworded before a new database
gets the file.

**Tests:** `test_comment_truncates_migration`, `test_down_marker_invisible_characters`, `test_down_section_runs`,
`test_migration_variable_stored_literally` in tests/regressions. Further cases are in
tests/cli/test_migration_directory.py.

**Second report:** a model testing this fix found `comment_still_truncates` and `down_section_still_runs`. A bare marker
after a tool's up marker, inside a statement or among non-Latin words still cut a file, and three forms of marker were
missed. They are now possible markers. A marker without any of the keywords cannot be recognized.

**Third report:** a model testing the operator's tools saw the sections after `-- reverse` and tern's
`create above / drop below` run. A line with only such words is now a possible marker; `-- Reverse lookup index` is not.

**Open in 0.4.0:** an unlisted marker, such as `-- unapply`, is an ordinary comment, so its section runs. No rule tells it from a comment without
listing it (`test_section_of_unknown_down_marker_does_not_run`).

Two rules without keywords were prototyped in Python, on 16 model-written files with one comment between two sections. Eight had a down section.

| Refuse the file if | Down sections found | Ordinary files refused |
|---|---|---|
| The second section restores the schema that the first one changed | 5 of 8; none that changes only rows | 4 of 8, such as a backfill through a helper table, or an index that is dropped and created again |
| The second section has `DROP` or `DELETE` | 4 of 8 | 5 of 8 |

Neither was adopted. An `INSERT`, a comment and a `DELETE` are also an ordinary migration, so only the comment's words differ.

**Fourth fix:** a narrower rule without keywords was adopted. A file is refused if the statements after a comment line remove *all* that the earlier ones write, and nothing else.
Such a file has no useful effect, so the backfill through a helper table and the recreated index are accepted. `-- unapply` before a `DROP`, or a `DELETE` without `WHERE`, is now refused.

| Safe program that is now refused | Way forward, which the error names |
|---|---|
| A file that only creates a permanent helper table, fills it, and drops it after a comment line, such as an assertion or a way to fire triggers | Delete that comment. |

Requiring each directory to declare its tool was not built: every directory of plain files with a comment between two statements would need a new option. So the keywords stay,
because only they find a section that reverses an `UPDATE`.

**Still open:** after an unlisted marker, a section runs if it has an `UPDATE`, an `INSERT`, a rename or a `DELETE ... WHERE`, or reverses only a part of the file. An ordinary
migration has the same statements (`test_section_of_unknown_down_marker_does_not_revert_update`). The new cases are in `tests/regressions/migrations/test_migration_comments.py`.
