# Shared manifest writes for interactive transactions

## Problem

An interactive transaction takes several requests, and holds the writer lock between them. Its first reply waited for the previous commit's
manifest write, because a reply shows only saved data. So no two such commits shared a write, and a tenant had 10 commits a second with any number of clients.

## Options

| Option | Result |
|---|---|
| Always reply at once, and fail the `COMMIT` | Rejected. A client could act on a row that is never saved |
| Compare each page that is read with that of a published snapshot | Rejected. It needs a second snapshot for each transaction, and the pages of that one need not be resident |
| **Wait only if an unsaved commit lists a page that the request has read** | Chosen |

The commit queue keeps the changed pages of its two unresolved groups. A page that is in neither has the bytes of the newest published
version, and keeps them, since the transaction holds the writer lock. So all of its replies agree with that version.

SQLite's page cache hides reads from the VFS. But each cached page was checked by the request that read it, and a new base empties the cache.

Every commit writes page 1. It is listed only if more than its counters changed, and then every transaction waits. That covers the schema, the page count, the free list and `user_version`.
A restore, and a commit of over 1,024 pages, list only page 1.

## Result

One node, the reference profile and a busy machine, in one run of 10 s. Each transaction updates a random row of a 10 MB table.

| Clients | Autocommit | Interactive, 0.3.0 | Interactive |
|---|---|---|---|
| 1 | 10 a second | 10 | 10 |
| 64 | 313 | 10 | 250 |

The simulator notices within five schedules if the check is removed.

## What still waits

Transactions that read a page which the previous one changed still commit once for each write. That includes appends to one table, since each reads its last
leaf, and the reply shows the new rowid. A deferred transaction that reads first starts on a published version, so it waits too.
