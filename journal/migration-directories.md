# Migration directories

## Problem

`sql --all` applied one script at a time, and ids had no order. A database that was restored or created
after 0001 got 0002 without it.

## Decision

Each transaction reads the database's ids, applies the first pending migration and records it. No state
lives outside the database, so a retry, a restore and an overlapping run need no rule of their own. The
transactions of one database [share manifest writes](deferred-commits.md). The records are those of the
single-script form, so the stored format is unchanged.

| Question | Option | Result |
|---|---|---|
| Transactions | One for all pending migrations | Not built. Deferred keys would be checked at other points on a new database than on an old one. |
| | One for each | Chosen. |
| A pending file has the hash of an unknown id | Skip it, or run it | Either is silently wrong: it can be a rename, or a deliberate repetition. |
| | An error that names both remedies | Chosen. |
| Another tool's history table | Read it | Not built. Each tool has its own format, and Drizzle's has no names. |
| | Refuse until `--baseline` | Chosen. With `IF NOT EXISTS`, a rerun would otherwise succeed and repeat data changes. |
| Equal numbers | Order by name | A file manager's `0002_add copy.sql` would run twice. Refused instead. |

## Wrong guesses

- A comment `-- down` at the end of a statement's line was first taken for a down section, which would
  have omitted the rest of the file. A marker must be a line of its own.
- Announcing no SQL until the ids are read is right for a directory, whose applied files must not be
  prefetched. It would delay the prefetch of a query, so a single script is still announced at once.
