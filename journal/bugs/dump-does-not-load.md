# A dump failed, did not load, or loaded as another database

Models testing the clients and the cutover found these. The first row's tests are `test_NAME`; the others are in
`tests/clients/test_dump_edge_cases.py`.

| Report | Cause | Fix |
|---|---|---|
| `clients/dump_sqlite_sequence`, `cutover/dump_after_migration` | The script wrote `sqlite_sequence`, which holds migration ids, but nothing created it. | It creates and drops a table with `AUTOINCREMENT`. |
| `dump_changes_database`: an empty `sqlite_sequence` got rows | Its `DELETE` preceded only a first row. | It is always written if a table has `AUTOINCREMENT`. |
| The same: definitions changed | The shell removes a carriage return at a line's end, and takes a line of `/` or `go` as a semicolon. | Such a string becomes a call of `replace`, and such a line starts with a comment. |
| `clients/dump_drops_carriage_returns`: so did a string after `WHERE`, `AND` and other keywords | The list of tokens that precede an expression was incomplete. | It has them. `ON`, `FROM`, `BY` and `MATCH` can also precede a name, so their context decides (`carriage_return_after_keyword`). Parentheses in a trigger's or index's condition are no column list (`dump_drops_carriage_return_in_parentheses`, case `carriage_return_in_condition`). |
| `dump_changes_database`: UTF-16 became UTF-8 | No `PRAGMA encoding` | It is written, and texts that need a `CAST` have their stored bytes. So do those with an unpaired surrogate, U+FFFE or U+FFFF (`utf_16_surrogates`). |
| The same: the smallest reals changed | SQLite 3.40 misrounds them. | They are written as an exact quotient. |
| Status 400 for a value above 64 MiB, or an application's collation | The dump ran with a client's limits. | Its connection has no length limit, and placeholder collations, which a scan never calls. It is not pooled. |
| Status 400 for 2,000 columns | The rowid was one result column too many. | A second query reads it. |

A carriage return at a line's end is still lost by the shell in a quoted name, in the message of `RAISE` and in
a virtual table's arguments, where SQL allows no expression. A value must fit in a stream's memory.

**Cost:** two more statements for each dump. The text of an escaped definition differs from the original.

A model testing this fix found `dump_escape_changes_names`: the escapes also replaced single-quoted names, and a `/` that
was not alone on its line. They now apply only where an expression is expected, and to a lone `/`.
`test_dump_escape_changes_names` shows it.

## Carriage returns where SQL allows no expression

**Attempt.** The script ended with an `UPDATE` of `sqlite_schema` that restored the names and `RAISE` messages, and a `REINDEX`.
The shell then loaded them whole, but nodes refused the dump with `SQLITE_AUTH`. They had loaded it correctly before, so the
change was undone. Doubling the carriage return would be right for the shell and silently wrong for every other program.
The shell's own `.dump` of such a table loads without the carriage return too, in 3.40.1 and 3.53.4.

The shell removes the carriage return before SQLite parses the line, and a name has no escape. Refusing such a dump would fail the programs that load it correctly, whose
request is the same. So this stays a known issue, and `test_shell_keeps_carriage_return_in_dumped_name` is an expected failure.

**Tests:** `test_shell_drops_carriage_return_as_for_local_dump` compares both dumps. `test_dump_escape_changes_names` fails
with the attempt.

## Escapes that changed names

A model testing the operator's tools found `dump_keeps_column_names`. A single-quoted name with CRLF in a constraint, `UPDATE OF` or a column list became an expression, which did
not load. These lists are now recognized. A view's column without an alias got the escaped expression as its name, so such a view got a column list, for one more
statement. The test of that name shows both.

A model testing that fix found `dump_fixes_column_count_of_view`: the list also fixes the column count of `SELECT *`, so a later `ADD COLUMN` broke the loaded view.
Limiting the list to views with an escaped column name left that test's case `[string]`. It also saw that the alias `materialized` made a string pass for a name list, which
`test_dump_escapes_string_before_keyword_alias` shows. A parenthesis must now follow that word.

A model testing these fixes found `dump_renames_division_column`: the comment before a lone `/` also renames a column. The column list is now gone.
A result column whose text equals an escaped name of the view gets that name as its alias, also in a subquery. That fixes both reports, and
`test_dumped_view_keeps_names_after_added_column` covers other forms. A view that the node cannot prepare has no known names, and gets no alias.

A model reviewing the aliases generated 131 views, of which 13 differ after a load, and 56 did before. Ten select a subquery's escaped expression by its
quoted text under another name, and fail with an error. Three have `WINDOW` without `FROM`, and their column is renamed. The first name is not one of the view's, and
`WINDOW`, which can be an identifier, does not end a result column.

## A view is now written unchanged

Each fix above handled one more way in which an escape renames a column. The aliases are deleted. A view that would need an escape is inserted into
`sqlite_schema` with its exact text, which is hexadecimal if it has a carriage return. Virtual tables use the same code, so their arguments keep one too.

The script first creates and drops a view of that name, because an `INSERT` into an empty file does not store its text encoding. It reloads the schema
afterwards, for a trigger on the view.

**Cost:** nodes refuse such a script, as they do one with a virtual table. **Tests:** `test_dump_omits_column_alias`, `test_shell_loads_exact_view_definition`.
