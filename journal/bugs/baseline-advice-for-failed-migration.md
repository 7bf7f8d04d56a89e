# The advice to use `--baseline` skipped a failed migration

**Found by:** a model that tested the fix for a [second migration tool](second-migration-tool.md), which caused it. No release has it.

**Symptom:** the row of a failed attempt of Prisma, Atlas or golang-migrate counted as applied. After the advised `--baseline`, that file never ran.

**Cause:** `ParseExternalRow` ignored a null `finished_at`, `applied < total` and `dirty`.

**Fix:** such an attempt can have run some statements, so it gets its own error, without that advice. If the advised baseline would also
record a file that the table does not name, the error names that file. The rows in the tests are not written by those tools.

**Test:** `test_unfinished_attempt_gets_no_baseline_advice`.
