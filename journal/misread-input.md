# Input that SQLite accepts with another meaning

## Problem

SQLite reads an empty file as an empty database, an unbound parameter as NULL, and a `--` comment as
running to the next LF. So a failed download emptied a tenant, a lock file became a tenant, `explain`
measured a query that matched nothing, and half of a migration with CR line ends was recorded as
applied. A second `import DIRECTORY` left a changed file's rows behind. Each ended with success.

## Empty files

Refusing every empty file would break the export and import of a database that was only created. An
empty file is therefore refused where it can lose rows: beside a WAL or journal that proves earlier
pages, and as the replacement of a database with pages. In a directory it needs a database's suffix.

## A repeated directory import

| Option | Result |
|---|---|
| Compare the file's time with the import's | Needs two clocks to agree, and misses a commit to a WAL during the import. Not built |
| Compare the change counter | Commits in WAL mode need not change it. Not built |
| Compare all pages with the imported version | Downloads the tenant, and that version expires. Kept as the fallback |
| Import a changed file again | Would overwrite without `--force`. Not built |
| A page checksum and a metadata hash in the manifest | Chosen. They are saved atomically with the import, and outlast the tenant's commits |

The checksum omits the header's counters: a WAL database that is in use is read through SQLite's
backup, which rewrites them. The metadata of a file that changed in the last 2 s is not recorded, since
another write could have the same time.

Earlier imports, forks and restores have no record. For those, eight pages are compared if page 1 is
equal and the file's status change time precedes the import, by 10 minutes in WAL mode. Otherwise all
pages are. The sample can miss another file that is as old and has the same page 1.

One run of each on a 103 MB file and `coldpage-store`, with the whole command's requests, hedged
copies and the store probe included:

| Second import | Requests | Bytes read from the store |
|---|---|---|
| Without any comparison | 6 to 8 | 2.8 kB |
| With a record, unchanged | 5 | 0.6 kB |
| With a record, changed | 6 | 0.7 kB |
| No record, sample | 34 to 35 | 100 to 182 kB |
| No record, all pages | 154 to 309 | 103 MB |

## SQL scripts

The CLI checks a script once, with the tokenizer, before any statement runs. Checking each prepared
statement's parameter count would fail only after the earlier statements had committed. Converting CR to
LF was rejected: a CR inside a comment of an LF file would turn the rest of that comment into SQL.

Of 23 mechanical variants of one migration (byte order marks, line ends, inserted text), none was misread
before or after the change. Its first line was a comment, so CR line ends hid all of it, and no-break
spaces replaced a whole line's spaces, which is a syntax error. A single one is not: `ADD COLUMN a TEXT`
then adds a column without a type. That, typographic quotes and Latin-1 text have tests of their own.

A migration's id ignores white space at line ends, also inside a string. A new id for such a change
would apply the migration twice after an editor trims the file. The id is therefore unchanged, and the
recorded hash covers those strings, so the changed SQL is refused.

## Names in ATTACH and VACUUM INTO

A list of file extensions let `VACUUM INTO 'acme.db.2027-01-08'` create a tenant and no file. The list
is deleted: only a URI that names the VFS creates a database. Treating an unknown name as a local file
was rejected, because a misspelled tenant would then write to the local disk.
