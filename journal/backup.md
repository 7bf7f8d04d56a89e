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

## Proof instead of timeouts

Three rules lost data silently: a copy was replaced unless a rollback was proven, a list of pending deletions expired after a
day, and the 65th preserved copy was dropped. Each now refuses, and names the way forward.

| Question | Option | Verdict |
|---|---|---|
| What proves that the source continues the copy? | Only the copied version in its history | Every run would need an option with a short restore window or a lost leaf, and a purge would not propagate. |
| | Also an unbroken record of the epochs since the copy's | Chosen. Barriers take version numbers without an epoch, and so could hide a rollback: each record now counts the unchanged versions before it. |
| | Also a later delete of the database | Chosen, and later limited to irreversible deletes. It would have replaced the lost commits too. |
| | A record of every epoch | Any takeover can follow a rollback, so no bounded summary is enough, and a manifest would grow with each command. Not built. |
| When does a key leave its list? | When the process ends, or after a day | The former rule. A paused process and a late `DELETE` both damaged a copy. |
| | The whole list stays after one unanswered `DELETE` | Each throttled cleanup would leave up to 2,000 keys. Not built. |
| | The list is rewritten with the unanswered keys | Chosen. The HTTP client resends a request whose idle connection closed, so the S3 store reports such a `DELETE` as unanswered too. |
| What if the replacement marker is gone? | It never expires | An interrupted run would stop deletions in an idle database for good, and a late `DELETE` of the marker would remain. Not built. |
| | Read the lists and the objects again after the manifest write | Chosen. That manifest has no listing hash, so the next run repeats an interrupted check. |

Lists of killed processes stay. At first only a first copy, a replacement and a copy without a listing hash read them. But when a rollback
is undone after a forced run, the source is a proven descendant and needs the objects that this run deleted, and a late `DELETE` damaged the copy.
Every run that copies now reads the lists, for one more listing of each changed database.

The rule for deletes also hid two rollbacks that the source's history refuted. The search for the copied version stopped at the first
deleted database, which is another one after a forced undelete, and a copied tombstone was never compared with the history.

The simulator runs backups in 30% of its page schedules, with late requests, purges in the destination and lost commits.
40,000 schedules passed, with 139,767 successful runs, 2,540 refusals without proof and 212 for a pending deletion.

## Records of creations and removed labels

After 32 takeovers, three rollbacks still looked like ordinary use, and an unforced run discarded the only copy. The rule is now that the
source must account for everything in the copy. `RecordCreationsAndRemovals` adds the missing evidence to each manifest write.

| The rollback lost | It looked like | Evidence |
|---|---|---|
| A label | Its removal | `removed_labels` has hashes of the last 256 labels that left the manifest. A nonce tells labels of one name and version apart |
| A commit, whose version then expired before a reversible or undone delete | A purge and a new creation | A delete counts only if each database in the manifest, live or deleted, has a `creation_version` after the copy |
| A commit and a delete, whose version number a later delete took | An undelete | The source has the copied delete, has undone it, or is past its restore window. This needs no new field |

| Other option | Verdict |
|---|---|
| No field: a delete is proof while no version since the copy has expired | The version number of a tombstone is in no history, so one lost commit stays hidden. Not built. |
| Mark undeletes instead of creations | An undelete by 0.3.0 would count as proof. `creation_version` is tied to `lineage_id`, so that release invalidates it. Not built. |
| Keep an unproven label in the copy | A removed label would keep its rows in the backup for good. Not built. |
| Give a nonce to each label that enters a manifest | The first version. An undelete changed the hash of a label that 0.3.0 had made and deleted, so a run was refused. Only the creation of a label sets it now. |
| Set the fields in each operation | Built first. It needed six sites, and missed `import --update`. |

That costs about 6 bytes in a manifest, and up to 1 KB once labels are removed. Release 0.3.0 adds no records, so its label removals and
its creations after a purge prove nothing. A reversible delete no longer lifts the refusal of a run that is over a restore window late.

## A DELETE that is applied twice

A store or proxy repeats a `DELETE` after its reply, and a forced run has copied that key meanwhile. A run now
[refuses such a key](bugs/repeated-delete-damages-backup.md), with a narrower form of the second option below. Two prototypes never wrote such a key again. Both passed
`test_repeated_delete_damages_forced_backup`, and both made a destination unusable for a recovery on a correct store.

| Option | Result |
|---|---|
| Never remove a key from its list | Failed 2 of 13 tests. After a rollback, the source needs objects that ordinary runs have expired, so `--force` fails with `BUSY` for good (`test_forced_backup_follows_rollback_past_expiry`). Every store also keeps a list for each batch of deletions, and each run reads those of a changed database. |
| No lists: refuse a missing key that the destination's manifest has sealed | Failed 3 of 13 tests: the same two, and the recovery of a lost manifest, whose keys are sealed but were never deleted. |
| Keep a list until the signatures of its requests expire | That bounds a proxy, but not a store. It delays a recovery by 15 minutes, and is another timeout. Not built. |
| `DELETE` with `If-Match` | S3 has it, but the new copy has equal bytes, and so an equal ETag. Not built. |
| New keys for the copies | The complete fix. Archived manifest copies contain the names, so each later run would have to rewrite the history. Not built. |

## Measurements

One run on a busy machine with 32 CPUs, with both prefixes in one store with the reference delays and TLS.

| Case | Result |
|---|---|
| 200 tenants of 5 MB and one of 200 MB, first run | 982 MB in 5.2 s |
| The same, unchanged | 2.1 s |
| A cold join on the large tenant, in the source and in the backup | 2 rounds and 89 requests in both |
| Two loops of backups for 45 s, beside three writers, with a restore window and grace period of 2 s | 11 backups, each verified; 6.4 MB stored on both sides at the end |
