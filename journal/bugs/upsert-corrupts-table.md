# An upsert with a deleting trigger committed a corrupt table

Found by a model that read SQLite's change log. Reproduced on a node and in the CLI of 68d8f78.

**Symptom.** `INSERT ... VALUES (...), (...) ON CONFLICT DO UPDATE`, where a `BEFORE UPDATE` trigger
deletes the conflicting row, stored the next row out of rowid order.

**Cause.** SQLite reuses the result of an earlier seek. Its check-in 22f08258b6 fixes that in 3.55.0, of
which conda-forge had no build on 2027-01-08. Its 3.54.0 corrupts the table too, in the same test.

**Fix.** Each commit checks the rowid order in its changed table pages, and between changed parents and
children. If a table owns an unordered page, the commit is refused.

**Rejected.** Refusing the statement by its program would miss upserts inside triggers and the extension's
hosts, and would refuse the runs in which the trigger deletes nothing.

**Cost.** One more pass over the changed pages. An `UPDATE` of 400,000 rows (a file of 93 MB, embedded
store, busy machine) took 2.02, 2.26 and 2.11 s, against 1.94, 1.69 and 2.15 s with 68d8f78. Until its commit,
the transaction reads its damaged table, as on a local file (`test_result_equals_that_of_local_file[table_after_upsert]`).
A page that is already out of order can no longer be changed.

**Open: the reads before the commit.** The damaged page is in SQLite's cache, and the VFS first sees it at a spill or the commit. A node could flush and check the changed pages
after each upsert, but a host of the extension gives no call there, and the upsert's own triggers would already have read them. That was not built, because SQLite 3.55.0 removes the cause.
On 2027-01-10, conda-forge's newest build was still 3.54.1.

**Tests.** `test_upsert_with_deleting_trigger_is_refused`. `test_upsert_with_deleting_trigger_keeps_row_order` is an expected failure.
