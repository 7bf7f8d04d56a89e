# An older SQLite misreads the indexes of an exported file (open)

Found by a model testing an application. Report: `application/export_breaks_original_sqlite`.

**Symptom.** After writes on a node and an export, SQLite 3.40.1 reported a corrupt index on
`round(amount, 2)`, and its later writes made FTS5 searches wrong.

**Cause.** Both are differences between versions of SQLite ([sqlite-versions.md](sqlite-versions.md)).

**Why there is no fix.** No entry of that index is right for both versions, and an export neither knows
nor has the reader's. Optimizing each FTS5 index would remove the other half, but an export must equal its
database: the round trip is promised to be byte-identical, and a repeated `export --all` compares pages.

**Mitigation.** The CLI names both kinds of index when it exports, with the statement that prepares them.
That costs a scan of each FTS5 index with several segments.

**Test.** `test_export_breaks_original_sqlite`, expected to fail; `test_export_names_version_dependent_indexes`.
