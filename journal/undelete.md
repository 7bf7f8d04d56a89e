# Undelete and purge

A delete emptied the manifest, and cleanup erased the objects 20 minutes later, so one mistaken command lost a tenant
with its history. Nothing reported when an erasure was complete. The alternatives below were rejected by reasoning, not built.

## Where a deleted database is kept

| Option | Problem |
|---|---|
| Keep the content in the tombstone | A create must destroy it or be refused, and applications create missing tenants by themselves |
| Retain it as a version of the next database | `--at` and restore expose it to the name's next owner |
| Copy it to another prefix | A delete costs a copy of all history, and is not atomic |
| **A list of manifest copies that no selector reads** | Chosen. One more PUT, concurrent with the cleanup marker |

An entry references everything that its copy references, so a manifest still references only what its predecessor does, and its own
uploads. Cleanup's rule and `cleanup.pml` are unchanged. That model has one level of references; the simulator checks the nested ones.

The previous release preserves unknown fields, and its cleanup would delete the objects. So a manifest with the list has format
version 3, which that release refuses. Before finalization a delete is irreversible, with a warning.

Consequences:

- An undelete lowers `archive_start_version`. A cleanup that computed its archive start for another lineage must not apply it.
- An undelete is a new version with an empty commit. Otherwise a time that selected a version of an intermediate database would later select the old one.
- Hints have fixed keys, which a new database overwrites. An undelete always compacts instead of preserving them. For 110 MB on the
  `reference` profile, a forced undelete took 3.4 s, and a cold join took 2 rounds and 41 requests both before and after.
- At 64 entries the new delete is irreversible. Dropping the oldest would let a loop of create and delete destroy the valuable one.

## Tokens

Keeping them revoked would lock out every token without `iat` forever, so the delete would not be undone. They work again unless
another database has had the name, because a token does not say which of the two it was issued for.

## Confirming a purge

Acknowledgements in the store would cost a write by each node for each delete, so the command asks each node over HTTP. A node
refuses to open the database while it drains it. Otherwise queries of the deleted name would keep the handle and its pages in memory.
Leases are never deleted, so one that is a day old counts as retired. Without that, one scale-down would fail every later purge.

## One write a second to `deletions`

With that limit, parallel deletes timed out after 4 s and were missing from the log. Longer retries would limit a fleet to one
delete a second. A refused name now goes to a pending object, as in the preload's change log. 24 deletes, 8 at a time, lose none.
Only one node lists the pending objects: every 2 s for 10 s after a change of the log, and otherwise once a minute.

## Testing

As an independent operation of the simulator, undelete succeeded 14 times in 1,500 schedules. With a preceding delete, and
sometimes a create, it does 216 times in 2,000.
