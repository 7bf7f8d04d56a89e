# drizzle-kit's `push` dropped other clients' writes

**Found by:** a model testing migrations.

**Symptom.** `push` copies a table to `__new_NAME` and drops it, with one request for each statement. A write that was acknowledged in between was lost.

**Cause.** The tool sends no transaction. Coldpage compared the copy with the table only if the drop left orphans.

**Fix.** Outside a transaction, every `DROP TABLE` that ends its text compares the table with an existing `__new_NAME`, under the write lock, and is refused if they differ.
That no longer depends on `foreign_keys`. A write between the drop and the rename fails, because the table is missing. A `push` that truncates a table first deletes its rows, so both are empty.

| Safe program that is now refused | Way forward, which the error names |
|---|---|
| A rebuild in separate requests, through `__new_NAME`, that changes or filters rows, or renames every column | Send it in one transaction. |
| A `push` whose new column type changes a value, such as an integer above 2^53 in a `REAL` column | `drizzle-kit generate` and `migrate`. A model that tested the fix found that its first message named only a repetition and a transaction, neither of which helps `push`. |
| An ordinary drop beside an outdated `__new_NAME` | Drop that table first. |

**Cost.** Such a drop reads both tables. A `push` beside a busy writer fails, and leaves `__new_NAME`.

**Not covered.** A rebuild without a transaction that uses another name, or whose script continues after the drop, behaves as in SQLite.

**Tests.** `tests/regressions/migrations/test_write_during_rebuild.py`.
