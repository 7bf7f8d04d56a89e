# A rebuild restored child rows that `DROP TABLE` had kept

**Found by:** a model that ran migration files in the style of Cloudflare D1.

**Symptom.** A migration copied a child table, rebuilt its parent, and inserted the copy again. Each row was then stored twice, with exit code 0.

**Cause.** The file expects SQLite's `ON DELETE CASCADE`, and [nodes and the CLI omit it](../foreign-keys.md).

**Fix.** `KeptRows` has the tables that `ON DELETE CASCADE` can reach from the dropped one. While such a table has rows, the transaction
cannot insert into it. A stream has no state after its commit, so the commit is refused if the rest of the script has such an insert, or if a whole copy
of the table remains. After the transaction or script has turned foreign keys off, as Drizzle's and Prisma's files do, only an insert beside a whole copy is refused, if it names that copy or any view, or is in a trigger.
Django's keys have no action.

| Option | Result |
|---|---|
| Run the actions if foreign keys were never turned off | Not built. drizzle-kit's `push` sends `OFF` on another stream, and would lose rows. |
| Refuse every such `DROP TABLE`, except after `OFF` or beside `__new_NAME` | A trial build. It needs no `KeptRows`, and also covers later requests. But it stops the rebuilds that the manual promises: 73 of the first 449 tests in the files about foreign keys failed, including those of the other refusals' messages. |
| Keep the tables' names until the request ends | Not built. It must detect rollbacks after the transaction, and refuses only after half of a script has committed. |
| Also refuse `UPDATE`, in every table that the authorizer lists for `DROP TABLE` | The first version. A model testing it got refusals for a backfill of a child, `REPLACE` into the parent, an audit trigger and a full-text `rebuild`. None duplicates a row, and restoring a `SET NULL` key is idempotent. |
| No check after `OFF` | The first version. D1 ignores that pragma, so its files have both the pragma and the copy, and their rows were duplicated. |
| Refuse every insert beside a copy after `OFF` | The second version. A model testing it got refusals for new rows beside a history table with one version of each row, and, for a child with only an `id`, beside any table with the same ids. The authorizer does not report the source of `INSERT ... SELECT *`, so the statement's tokens decide. |
| Decide by the statement's tokens alone | The third version. A trigger restored the copy, which the statement that fired it did not name. The authorizer reports the inserts of triggers, so those are refused beside any copy. |
| Compare a copy with `NOT EXISTS` | The first version. A copy has no index, so 15,000 rows took 4.5 s in quadratic time. The comparison now adds the rows' hashes. |
| Also refuse `DELETE` | Not built. It duplicates nothing, and is the documented way to remove orphans. |
| Check writes only while foreign keys are enforced | The first version. The session test (seed 117) wrote a kept table after a later `OFF`. |
| Take any table with equal rows for a copy | The first version. The session test (seed 276) had a parent with the rows of its child. The parent and the kept tables are now excluded. |

**Cost.** A rebuild that also inserts into a child table, or leaves a copy of it, even such an accidental one, needs `PRAGMA foreign_keys=OFF`. A restoration with `INSERT OR IGNORE`
is refused also where a key would have prevented duplicates. Each prepare collects the
targets of its inserts. The session test's reference has the same refusals, and still compares every outcome.

**Open.** A later request or migration can restore the rows from elsewhere, such as the application's memory or a partial copy. Nothing
distinguishes that from an ordinary insert. The rest of a script is not prepared before the commit, so its inserts through triggers are not seen either.

**Tests.** `tests/regressions/test_rebuild_with_child_backup.py`. `test_later_request_restores_rows_without_copy` and
`test_trigger_restores_rows_after_commit` are expected failures.
