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

`import DIRECTORY` resumes in the same way: it skips a file that
[is already imported](misread-input.md#a-repeated-directory-import).

## Long transactions on active databases

With one insert a second through a node, `sql --all "CREATE INDEX ..."` on a 200 MB tenant was fenced
in 9 of 9 attempts. The node takes a database back from an unleased writer 1.5 s after its release,
and the index took 2.5 s.

| Option | Result |
|---|---|
| Run the SQL on the owning node | The CLI would need a Hrana client, and a second implementation of the migration record. Not built |
| Nodes yield for longer | Every CLI write would delay the tenant's writes by that time. Not built |
| Always hold a lease | Costs each command a lease write, and its reads would take databases from their nodes. Not built |
| Repeat a fenced transaction under a lease | Chosen. The migration took 7.8 s, and no insert failed; the slowest took 2.4 s |

Lease objects are never deleted, so commands reuse the ids `coldpage-command-N`. The first version
failed when two commands chose one id at the same time; the loser now takes the next id.

## Migration ids that an ORM cannot drop

Each id has a copy in `sqlite_sequence`. `drizzle-kit push --force` drops every table that the
application does not declare, and the next `sql --all` then multiplied a price a second time.

| Option | Result |
|---|---|
| The ids in the manifest | Lost by export and import, and every cold read would carry them |
| A table named `sqlite_coldpage_migrations` | SQLite refuses to drop it, so an ORM with a fixed list of internal tables would fail |
| Ignore the `DROP TABLE` in an authorizer | The reply would misstate what was saved, and the extension has no authorizer |
| The header's reserved bytes | `VACUUM` resets them |
| Rows of `sqlite_sequence` | Chosen. It cannot be dropped, and ORMs know it |

The guess that `VACUUM` copies `sqlite_sequence` was wrong: it does so only if an `AUTOINCREMENT` table
exists. Nodes and the CLI therefore recreate the table from the copies before a `VACUUM`, and copy the
ids of the first release before a `DROP TABLE`. The extension sees no statement before it runs, so
there a drop followed by a `VACUUM`, in a schema without `AUTOINCREMENT`, still loses the ids.

That loss is detected in the VFS, which sees the commits of every interface. A commit that drops,
renames or empties the table stores the earlier row count in header bytes 72 to 79, and later commits,
`VACUUM` included, carry it over. `sql --all` refuses to write while fewer ids remain. Not built:
refusing the commit, which breaks the ORM; and rewriting the ids through a second connection before
the commit, which leaves a stale page cache in a host connection that still holds its read lock.
SQLite's file format requires zeros in those bytes, so an export clears them.

The default id now ignores a byte order mark, the kind of line ends and final white space. A hash of
the tokens was rejected: a changed comment is a way to run the same SQL again. The first release
hashed the exact bytes, so a lookup also tries the hashes of the other forms, about 20 probes.
