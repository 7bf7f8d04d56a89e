# A row feed ignored the file's schema format

Found by a model that tested the [parse of single definitions](large-schema-parsed-repeatedly.md), which caused it. No release had it.

**Symptom.** In a file of schema format 1 to 3, a change of a `WITHOUT ROWID` table with a `DESC` key also listed unchanged rows, as
deletes and inserts.

**Cause.** SQLite ignores `DESC` in those formats. The definition is parsed in an empty database of format 4, so the merge of the two
versions assumed the reverse order.

**Fix.** `TableLayoutParser` gets the file's header, and applies `DESC` only from format 4. `VACUUM` raises the format without changing a
definition, so a new format discards the cached layouts.

The only other header field that affects a layout is the encoding. The default of an added column was evaluated in UTF-8, also in 0.4.0,
so `DEFAULT (CAST('a' AS BLOB))` had the wrong bytes in a UTF-16 file. It is now evaluated in the file's encoding.

**Cost.** None. That `VACUUM` itself reverses the table, and so appears as deletes and inserts.

**Tests.** `test_descending_key_has_order_of_schema_format` and `RowDiff.ReadsDefaultsOfAddedColumnsAsSqliteDoes`.
