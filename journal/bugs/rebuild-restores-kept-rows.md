# A rebuild restored child rows that `DROP TABLE` had kept

**Found by:** a model that ran migration files in the style of Cloudflare D1.

**Symptom.** A migration copied a child table, rebuilt its parent, and inserted the copy again. Each row was then stored twice, with exit code 0.

**Cause.** The file expects SQLite's `ON DELETE CASCADE`, and [nodes and the CLI omit it](../foreign-keys.md).

**First fix, in 0.4.0.** `KeptRows` has the tables that `ON DELETE CASCADE` can reach from the dropped one. While such a table has rows, the transaction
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

## Second fix

A model reviewing the known bugs noted that a later request, or a trigger after the commit, still restored the rows, and that a sibling table counted as a copy.

**Cause.** Without `OFF`, the SQL does not say whether it expects the cascade, and Coldpage guessed from copies and later statements.

**Fix.** Without `OFF`, kept rows never commit, so that case needs no search for copies. The refusal is at the commit and not at `DROP TABLE`: a transaction can still drop or
empty the children afterwards, and a pipeline that ignores errors saves no half of a rebuild. Keys with `SET NULL`, `RESTRICT` or no action need no pragma.

After an `OFF` that SQLite or D1 would ignore, the copies are now found at `DROP TABLE`, and followed through renames. A *backup*, which is a copy without
another column or a foreign key, refuses the commit while it remains. History tables and siblings are no backups.

| Option | Result |
|---|---|
| Delete `KeptRows`, and trust every `OFF` | Not built. D1's files have the pragma and a restoration, so files that 0.4.0 refuses would duplicate rows. |
| Exempt every rebuild beside `__new_NAME` | Not built. The reported scripts use that name. Only the lone `DROP TABLE` of drizzle-kit's `push` counts as following an `OFF`. |
| Refuse any copy at the commit | Not built. Prisma's rebuilds would fail for each tenant whose history table has one version of each row. |

| Safe program that is now refused | Way forward, which the error names |
|---|---|
| A rebuild of a parent with cascading child rows, without any `OFF`, as in Alembic's batch mode | Add `PRAGMA foreign_keys=OFF` in its transaction or script. |
| The same, where `OFF` went to another stream, and the copy is not `__new_NAME` | The same |
| The same, where the only rows of the cascading table have NULL keys, and another child has `SET NULL` | The same |
| A rebuild after `OFF` beside a current backup of a child, which nothing restores | Drop the backup, or add a column to it. |

**Cost.** Each such `DROP TABLE` after `OFF` lists the columns of every table, and reads the tables that have all columns of a child. The session test's reference has the new rules.
Its seed 1040691 no longer reaches its known difference, and is listed among the passing seeds; seed 1401 still shows that cause.

A model that tested the fix also reviewed that reference (72ace492). It is as strict as before, and fails 0.4.0 at seeds 7010 and 7031. But it copies the
implementation, and the generator never uses `__new_`, so it cannot find these refusals wrong.

## Third fix

That model found two rebuilds that 0.4.0 refuses, and whose rows the second fix had let be duplicated.

| Rebuild | Cause | Fix |
|---|---|---|
| In separate requests through `__new_NAME`, without `OFF`, beside a copy with a further column | The lone drop counted as following an `OFF`, after which only a backup refuses the commit. | Any copy refuses that drop, as in 0.4.0. |
| After `OFF`, with a restoration from a table that was derived from the backup after the drop | Copies were searched only at the drop. | The first insert into a kept table searches again, also in the session test's reference. |

**Cost.** That insert repeats the search. `push` fails beside a history table with one version of each child row, and the error names `migrate`.

## Fourth fix

A model that tested the third fix found three more cases.

| Case after `OFF` | Cause | Result |
|---|---|---|
| A valid rebuild, an archive of the child and an ordinary insert failed at `COMMIT`. The third fix caused it, and no release has it. | The search at the insert counted the archive as a backup. | A later copy is a backup only if the drop had one. |
| A restoration from a copy that followed a refused insert duplicated the rows, as in 0.4.0. | The refused insert had used up the search. | Each insert searches until one is accepted. |
| A later request restores a table that was derived from the backup after the drop, as in 0.4.0. | Nothing searches at the commit. | Open: `test_later_request_restores_copy_of_dropped_backup` is an expected failure. |

That model also read `allowed_differences.py` again, without running it. It is as strict as before, because it requires each refusal. But it copies the
implementation, so it also required the wrong refusal of the first case. It has both new rules now, and is no independent check of them.

**Open.** After `OFF`, SQL can restore the rows from the application's memory, a partial copy, or in a later request from a copy with further columns. An ordinary insert after a valid
rebuild sends the same statements (`test_off_pragma_hides_restoration_without_copy`).

**Tests.** `tests/regressions/migrations/test_rebuild_with_child_backup.py`, `test_rebuild_without_pragma_is_refused_only_for_cascade`.
