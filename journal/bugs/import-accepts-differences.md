# Import stored files with which nodes give other answers (partly open)

Found by a model that reviewed the manual, to which [earlier](application-index-check.md) [bugs](nested-json-subtype.md)
had been moved.

**Symptom.** Import exited with 0, at most with a warning, in four cases. Nodes then missed rows, or returned other values.

| Case | Before | Now |
|---|---|---|
| An index of a replaced `lower` or `NOCASE` | A warning, and no check in an update or the C API | Refused in every import |
| A view or trigger that nests a subquery's JSON | Nothing | Refused, if an older SQLite wrote the file |
| A `VIRTUAL` child key such as `round(net, 2)` | Nothing | Likewise |
| A full-text or index check that cannot finish | A warning, or nothing | Refused |

**Cause.** The checks ran after the upload, as advice.

**Fix.** They run before the takeover, in `PrepareIndexesForImport`. `--accept-differences` turns the first three into
warnings, and `--keep-full-text` the last. Damage in an index of plain columns stays a warning, since the application's
own SQLite gives the same answers.

The first attempt refused two ordinary files: one with a 40 MB unindexed value on a node of 256 MiB, and a compressed FTS4
table. The check for long real numbers now reads only the real values of the content table.

A model that tested the fix found three gaps, all now closed:

| Report | Cause |
|---|---|
| `import_accepts_replaced_primary_key_collation` | The key of a `WITHOUT ROWID` table has no index entry in the schema. |
| `import_misjudges_json_subqueries` | `nullif`, `max`, `CAST` and compound queries also keep the subtype, and `->>` ends it. It also refuted the claim that `json_extract` has no remedy. |
| `refused_recovery_hides_lost_database` | `import --force` wrote a lost name's tombstone before these checks, so `gc` erased the remaining objects after a refusal. 0.4.0 had that for its own refusals. A recovery now runs the checks twice. |

A second model found three more in that change:

| Report | Cause |
|---|---|
| `import_misses_arrow_before_where`, `import_refuses_scalar_json_extract` | The change itself: it decided at a function's parenthesis, with a list of tokens that end `->`. The analysis now derives each expression's value from its operands. |
| `empty_file_replaces_lost_database` | As in 0.4.0, the refusal of an empty file saw only the recovery's tombstone. The guide's next step then replaced the backup. |

A third model found `empty_file_replaces_small_lost_database`, since a small database's only object is its manifest, and
`import_misjudges_json_operands`: signs, an alias that is a type's name, and conditions. Both are fixed, and that fix has had no tester.

**Cost.** Each update, and the C API, scan the tables whose indexes have an expression or a collation. This was not timed. The
first version read a table's SQL again for each index, which added 2 s for 2,000 indexes on 1 MB of SQL, and made
`test_large_schema[long_key_name]` time out under ASan on a busy machine.

**Open.** Each case has an expected failure in `test_index_differences_of_sqlite.py` or `test_refused_differences.py`.
They were passing tests that asserted the wrong result.

- An export cannot know its reader, and an index has one key for each row. A refusal would stop every export of a database
  with an index on a date or on JSON, although the file is right for the nodes' SQLite and for a later import. Both uses
  send the same request. [export-for-older-sqlite.md](export-for-older-sqlite.md) has the failed attempt.
- SQLite tells a VFS of no function's registration. Listing the functions at each commit was
  [tried and undone](application-index-check.md#indexes-that-depend-only-on-a-text-function-open).
- A node cannot tell for which version an application's own query with nested JSON was written.
- A contentless full-text index has nothing to compare.

**Tests.** `test_refused_differences.py`, `version_differences_test.cc`, `test_full_text_check_refuses_import`.
