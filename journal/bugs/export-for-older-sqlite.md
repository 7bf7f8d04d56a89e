# An older SQLite misreads the indexes of an exported file (partly open)

Found by a model testing an application. Report: `application/export_breaks_original_sqlite`.

**Symptom.** After writes on a node and an export, SQLite 3.40.1 reported a corrupt index on
`round(amount, 2)`, and its later writes made FTS5 searches wrong.

**Cause.** Both are differences between versions of SQLite ([sqlite-versions.md](../sqlite-versions.md)).

**Fix for FTS5.** The CLI, the admin API and the C API scan the file before they publish it, and run `optimize` on
each affected table. The stored database does not change. An unchanged import stays byte-identical: its own
SQLite wrote those entries. A repeated `export --all` compares a differing file with a second export.

**Cost.** A scan of each FTS5 index with several segments. An affected one is rewritten through temporary space,
and can leave free pages in the file.

**Attempt for computed indexes.** `SQLITE_DBCONFIG_FP_DIGITS` is the only setting for these differences. The
programs ran with 15 digits on every connection, set by a loaded extension. Results that differ from 3.40.1's:

| Expression | Inputs | 3.54.1 | With 15 digits |
|---|---|---|---|
| A real number as text | 100,000 random reals | 98,633 | 2 |
| `json_array(x)` | The same | 98,633 | 98,633 |
| `CAST(text AS REAL)` | The same | 6 | 6 |
| `round(x, 2)`, and likewise `printf('%.2f', x)` | 100,000 with three decimals | 4,782 | 4,782 |
| `datetime(x)` | 5,952 boundary times | 1,560 | 1,560 |

The test still failed, and a query missed a row in an index on `a || ''` that 68d8f78 had written.

**Why no export is right.** An index has one entry for each row. 3.40.1 looks for 2.68 and 3.54.1 for 2.67, and an
export neither knows nor has its reader's library. Omitting the index would change the schema and lose `UNIQUE`.
The CLI warns, and names `REINDEX`.

**Tests.** `test_export_breaks_original_sqlite`, `test_exported_full_text.py` and
`test_export_names_version_dependent_indexes`. The case `[expression]` is expected to fail.

**Full-text real numbers.** A model testing the operator's tools found `exported_import_works_in_original_sqlite`: after import had
[rebuilt such an index](full-text-real-numbers.md), 3.40.1 deleted other tokens in its export, and the documented `REINDEX` did not help. No export is right here either:
15 digits would break a reader of 3.52 or later in the same way. The CLI now names these tables and their `rebuild` command, for two scans of their content. The test of that name follows this advice.
`test_older_sqlite_opens_file` does not, and is an expected failure.
