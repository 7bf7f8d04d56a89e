# The row feed misread a default, and listed an unchanged row

**Found by** a model testing clients. 0.4.0 has both.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Older rows had null for an added column whose default in parentheses ends with a line comment. | `EvaluateDefault` copied the comment behind a single token, where it hid the end of the definition. | It copies only the token. | `ReadsDefaultsOfAddedColumnsAsSqliteDoes` |
| In a UTF-16 table without rowids, an insert also listed its neighbor as deleted and inserted, if their `NOCASE` keys were equal up to a NUL. | SQLite then compares the lengths in UTF-8, and `CompareCollated` reported the keys as unordered. | It converts the rest of both keys, only in that case. | `NoCaseComparesUtf8LengthsAfterNul` |
