# Resuming a migration across all databases

## Problem

`sql --all` must not apply its SQL twice to a database, after a crash or an unknown commit outcome.

## Options

| Option | Result |
|---|---|
| A local checkpoint file | A crash between the commit and the checkpoint repeats the SQL; so does a second operator |
| A marker object in the store | The same window: it is not atomic with the commit |
| `PRAGMA user_version` | Atomic, but applications use it |
| A marker in the manifest | Atomic, but a restore, export or fork would separate it from the pages |
| A row in the database, in the same transaction | Chosen |

The row costs one small table in each database and one cold read for each skipped database. An
unknown outcome becomes safe to retry: the late write and the retry are conditional on the same
manifest, so at most one is saved. Tests cover a kill during the run, three concurrent runs, and
failed, lost and late manifest writes. SQL that does not write leaves no row and takes no ownership.

`import DIRECTORY` resumes in the same way: a database that exists is skipped.
