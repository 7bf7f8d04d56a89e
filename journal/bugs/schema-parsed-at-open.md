# The extension parsed the schema inside `sqlite3_open`

Found by models testing the extension and its clients: `extension/trusted_schema_bypassed`, and a connection whose first
statement ignored a migration that followed its open (`first_statement_uses_schema_of_open`).

**Cause.** The open parsed the schema to save a round. SQLite checks the functions of generated columns, constraints and
indexes at that time, before the application can register them or set `trusted_schema=OFF`. And some statements are
rejected or answered without a check of the cookie.

**Fix.** The open reads only the header. SQLite loads the schema when it first needs it. That load reuses the version
of the open only within one second, and unless a process of the machine has committed since.

A pragma that can answer without a check of the cookie, such as `index_list`, never uses that version. SQLite announces
it with `SQLITE_FCNTL_PRAGMA` before it loads the schema. If an earlier pragma has loaded it, the VFS verifies it then.

**Cost.** A later first statement, or such a pragma, takes one more round.

**Remaining.** Within that second, SQLite can reject a first statement with an error that it does not check again, such as
"table has 1 columns", as on a local connection that has already run `PRAGMA journal_mode`. The VFS gets no call between the
schema load and that error, so only a third round in every cold query would prevent it.

**Failed attempt.** Without the reuse, the test passes. But 100 first lookups of new processes (10 MB, `reference` profile) took
234 instead of 178 ms at the median, and 322 instead of 263 ms at p99. That breaks the 300 ms requirement for every
database, and `test_join_needs_no_round_for_its_sections`. The three waits cannot overlap: the open must know the page size,
which `sqlite3_serialize` takes before any lock; the prepare must read a manifest after it began; and only the step reveals
the SQL. The rejected statement has no effect, and any later statement on a local file can be rejected in the same way.

**Tests.** `test_trusted_schema_bypassed`, `test_first_statement_sees_migration`, `test_schema_pragma_reads_version_of_open`;
`test_first_statement_is_rejected_by_schema_of_open` is expected to fail.

A model testing this fix found `authorizer_fails_schema_pragma`: an authorizer denied the verifying query. The pragma then
runs unverified (`test_authorizer_fails_schema_pragma`).
