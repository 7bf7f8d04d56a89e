# Backup to a second store

## Problem

History shares the bucket of its database, and `export` downloads every page of every tenant each time.

## Options

| Option | Verdict |
|---|---|
| The store's own replication, or a copy of the prefix | Neither orders a manifest after its objects, and a slow copy misses the objects that cleanup deletes meanwhile. |
| A fork across stores, with a history of its own | It renames objects, so an incremental copy needs a map of names, and labels are lost. Not built. |
| Mirror each manifest and the objects that it references | Chosen. Objects are immutable, so the difference of two listings is the increment, and recovery needs no conversion. |

A mirror's risk is a wrong source: a scheduled run after the bucket was lost and an application created its tenants
again would replace the only good copy. Versions do not reveal that, since an imported tenant has version 2. The
stores therefore have random ids.

## Measurements

One run on a busy machine with 32 CPUs, with both prefixes in one store with the reference delays and TLS.

| Case | Result |
|---|---|
| 200 tenants of 5 MB and one of 200 MB, first run | 982 MB in 5.2 s |
| The same, unchanged | 2.1 s |
| A cold join on the large tenant, in the source and in the backup | 2 rounds and 89 requests in both |
| Two loops of backups for 45 s, beside three writers, with a restore window and grace period of 2 s | 11 backups, each verified; 6.4 MB stored on both sides at the end |
