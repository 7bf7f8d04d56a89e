# Invalidating SQLite's page cache and schema

## Problem

SQLite keeps its pages while the header's change counter is equal, and its parsed schema while the
schema cookie is equal. Both repeat after a restore, after a delete and re-creation, and after a
refused group commit. In a prototype, an equal counter lost a saved commit, and an equal cookie
returned rows of the wrong table.

## Options

| Option | Result |
|---|---|
| Drop the page cache at every transaction | Correct for pages, not for the schema; every warm query copies its pages again |
| Raise the counter and cookie at a restore | Covers restore only, and needs the current header, which may be damaged |
| Hash the schema tree at each foreign commit | Covers everything, at a cost that grows with the schema on every commit. Not built |
| Alter the 16-byte check when `state_id` differs | Chosen for pages. The connection's own commit keeps its cache |
| Offset the cookie that SQLite sees when `lineage_id` differs | Chosen for the schema. Constant cost |

The offset lifts the cookie above every value that the connection has seen, and is subtracted from
written headers, so stored bytes never show it. `PRAGMA schema_version` on that connection does. A
failed commit or an unpublished base also moves it, since another commit can reuse that cookie.

The prototype answered the check with `0xff` bytes. `pager.c` stores exactly that after a failed read
of page 1, so the two could compare equal; we use `0xfe`.

## Memory of idle connections

5,000 open tenants in 2 GB leaves 400 kB each, and SQLite's default cache is 2 MB. `PRAGMA cache_size`
needs the schema, so it cannot run at open, a tenant could change it, and a small cache would make
large transactions spill early. Instead `EndRequest` releases the cache once 96 KiB of pages have
passed through the VFS. Measured over 2,000 connections that each ran 1 to 50 random lookups: 112 kB
of heap a connection.

On a database under lease, `BeginRequest` and `EndRequest` together take 0.22 µs. A request with one
lookup takes 1.1 to 1.5 µs on a repeated key, and 3.4 to 5.4 µs on random keys.

## What the header cannot invalidate

A review of pooled connections found three cases that the cookie offset missed. Each has a test.

| Case | Effect | Remedy |
|---|---|---|
| A connection initializes a re-created, empty database with a statement that does not verify the schema, such as `PRAGMA user_version=1` | The next `CREATE TABLE` of another connection repeated the old cookie, and a query on a deleted table read the new one | The schema stays marked as stale until SQLite has read a header |
| SQLite rejects some statements while it prepares them, and does not check its schema first | After `ADD COLUMN`, an `INSERT` on another pooled connection failed with "has 2 columns but 3 values were supplied" | A request compares the cookie when the version is new, and makes SQLite reload the schema if it differs |
| SQLite fixes a connection's text encoding, and applies its last page size and auto-vacuum mode to an empty database | After a forced import in UTF-16, every query failed for as long as the connection stayed in the pool | A node reopens the connection when `lineage_id` changes. An application that uses the extension has to reopen it itself |
