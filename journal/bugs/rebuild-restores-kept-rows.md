# A rebuild restored child rows that `DROP TABLE` had kept

**Found by:** a model that ran migration files in the style of Cloudflare D1.

**Symptom.** A migration copied a child table, rebuilt its parent, and inserted the copy again. Each row was then stored twice, with exit code 0.

**Cause.** The file expects SQLite's `ON DELETE CASCADE`, and [nodes and the CLI omit it](../foreign-keys.md).

**Fix.** `KeptRows` has the tables that SQLite's own `DROP TABLE` would write. The authorizer lists them, so grandchildren,
`SET NULL` and the targets of triggers need no rules of their own. While such a table has rows, the transaction cannot insert or update it.
A stream has no state after its commit, so the commit is refused if the rest of the script writes such a table, or if a whole copy of it remains.
None of this applies after the transaction or script has turned foreign keys off, as Drizzle's and Prisma's files do. Django's keys have no action.

| Option | Result |
|---|---|
| Run the actions if foreign keys were never turned off | Not built. drizzle-kit's `push` sends `OFF` on another stream, and would lose rows. |
| Refuse every such `DROP TABLE` | Not built. It stops the rebuilds that the manual promises. |
| Keep the tables' names until the request ends | Not built. It must detect rollbacks after the transaction, and refuses only after half of a script has committed. |
| Also refuse `DELETE` | Not built. It duplicates nothing, and is the documented way to remove orphans. |
| Check writes only while foreign keys are enforced | The first version. The session test (seed 117) wrote a kept table after a later `OFF`. |
| Take any table with equal rows for a copy | The first version. The session test (seed 276) had a parent with the rows of its child. The parent and the kept tables are now excluded. |

**Cost.** A rebuild that also updates a child table, or leaves a copy of it, needs `PRAGMA foreign_keys=OFF`. Each prepare collects the
names of its written tables. The session test's reference has the same refusals, and still compares every outcome.

**Open.** A later request or migration can restore the rows from elsewhere, such as the application's memory or a partial copy. Nothing
distinguishes that from an ordinary insert.

**Tests.** `tests/regressions/test_rebuild_with_child_backup.py`. `test_later_request_restores_rows_without_copy` is an expected failure.
