# The extension parsed the schema inside `sqlite3_open`

Found by models testing the extension and its clients: `extension/trusted_schema_bypassed`, and a connection whose first
statement ignored a migration that followed its open.

**Cause.** The open parsed the schema to save a round. SQLite checks the functions of generated columns, constraints and
indexes at that time, before the application can register them or set `trusted_schema=OFF`. And some statements are
rejected or answered without a check of the cookie.

**Fix.** The open reads only the header. SQLite loads the schema when it first needs it. That load reuses the version
of the open only within one second, and unless a process of the machine has committed since.

**Cost.** A later first statement takes one more round.

**Remaining.** Within that second, a migration by a node or a command is missed, as by a local connection that has
already run `PRAGMA journal_mode`. Validating every load would add a third round to each cold query.

**Tests.** `test_trusted_schema_bypassed`, `test_first_statement_sees_migration`.
