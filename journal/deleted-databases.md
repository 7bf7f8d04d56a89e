# Tokens and cached rows of a deleted database

## Decision

The manifest keeps the time of its name's last delete, and a transaction begins only for a token whose
`iat` is later. A delete appends the name to one bounded object, `deletions`, which each node polls.

## Problem

A token from before a delete wrote to a new database of that name. After a delete and `gc`, the rows
remained in the nodes' cache files. The rejected options below were not built.

## Tokens

| Option | Result |
|---|---|
| A database id in the token | The issuer would need the store, and every existing token would fail |
| A list of revoked names on each node | Unbounded, and late by a polling interval |
| Compare `iat` with the creation time | Refuses a token that is issued before its database is first created, or has no `iat` |
| Compare `iat` with the deletion time | Chosen. Round 1 reads the manifest anyway, and a name that was never deleted needs no `iat` |

JWT libraries round `iat` down to a second. Creating a database therefore waits for the end of the
second in which its predecessor was deleted. `nbf` cannot replace `iat`, since it can be in the future.

## Caches

| Option | Result |
|---|---|
| Purge on the owner, which releases the database for the delete | Other nodes cache it too |
| Tell every node | Misses nodes that are down, and the CLI may not reach them |
| Read the manifest of each cached database | Requests for idle tenants |
| One marker object for each delete | A LIST by each node in each interval, and expiry by clocks |
| One log with sequence numbers | Chosen. 100 conditional GETs a second for 200 nodes, and a GET and a PUT for a delete |

Erasing once is not enough. An open transaction fills the caches again, and so does any query of the
deleted name, because round 1 fetches the boot hint together with the tombstone. A node therefore
erases again after it has closed the database, and whenever an open database shows a tombstone.
Creating a database removes its predecessor's boot hint. Cleanup appends the name a second time, for a
process that ended between the tombstone and the log.

Records are overwritten in place. Deleting their files would evict a 32nd of the cache for each file.
