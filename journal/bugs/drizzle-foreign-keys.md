# A Drizzle migration deleted rows that drizzle-kit keeps

- **Found by** a model testing applications: `application/drizzle_migration_differs_on_fleet`.
- **Symptom:** in `sql --migrations`, `INSERT OR REPLACE` of a parent row deleted its children, and a generated
  column addition with a default and a reference failed.
- **Cause:** Drizzle's migrator turns foreign keys off before its transaction, in which SQLite then ignores the
  file's pragmas. The command turned them on.
- **Fix:** a file that Drizzle's journal lists runs the same way. Its commit is refused if it leaves a new
  orphan, so a file that relied on a cascade fails, and the error names the remedy.
- **Rejected:** obeying the file's `PRAGMA foreign_keys=ON`. drizzle-kit generates one after a rebuild, and later
  statements would cascade.
- **Cost:** a Drizzle file that changes rows, drops or renames, or adds a reference reads every child key of the
  database twice. Pending files that rely on a cascade must be edited.
- **Tests:** `test_drizzle_migration_differs_on_fleet`, `tests/cli/test_drizzle_migrations.py`.

A model reading the code found that a directory without the journal still cascaded. An `ID/snapshot.json`, or a
`--> statement-breakpoint` after any statement, now marks the whole directory as Drizzle's.
`test_directory_without_journal_keeps_child_rows` shows it.
