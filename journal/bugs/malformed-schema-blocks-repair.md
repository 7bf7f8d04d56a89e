# A malformed schema could not be repaired

**Found by** a model testing the VFS's fixes: `malformed_schema_blocks_repair`. 68d8f78 did not have it.

**Symptom.** With a page size other than 4,096, `coldpage sql` failed at `PRAGMA writable_schema=ON`.

**Cause.** A failed refresh of the schema fails the next statement, and `SQLITE_CORRUPT` counted as one.

**Fix.** That result counts as a refresh. SQLite then has no schema, so none is outdated, and a statement that
needs it reports the error itself. There is no cost.

**Test.** `test_malformed_schema_blocks_repair`.
