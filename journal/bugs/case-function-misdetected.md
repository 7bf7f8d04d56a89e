# A version difference was taken for a replaced `lower` or `upper`

Found by a model testing [the fix for replaced functions](application-index-check.md), which caused it. No
release had it. Reports: `stale_column_with_non_ascii_text`, `unrelated_lower_blocks_rebuild`.

**Symptom.** Import left a stale `STORED` value such as `café 2.68`, so the next `UPDATE` corrupted its index.
It also did not rebuild an index with non-ASCII keys if the table called `lower` anywhere, as in a default.

**Cause.** Any difference in a value that had a non-ASCII character counted as a sign of a replaced function.

**Fix.** The non-ASCII characters themselves must differ, and computing the index must pass non-ASCII text to
`lower` or `upper`. If a partial index has another number of entries, its condition must call one of them.

**Cost.** None measured. The stored entries remain only indirect evidence: a partial index whose condition both
converts non-ASCII text and depends on the version needs `REINDEX`. One whose keys use a replaced function, and
whose condition selects other rows in this version, is rebuilt with the built-in function.

**Tests.** `test_stale_column_with_non_ascii_text`, `test_unrelated_lower_blocks_rebuild`.
