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
| | Also a later delete of the database | Chosen. It would have replaced the lost commits too. |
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

Three limits remain. A store that applies one answered `DELETE` twice is not detected. Once the copied version has expired, a delete counts as proof
even if it is undone later: such a manifest has the records of a purge and a new creation, which must need no option. And if a rollback loses only a label, and 32 takeovers
that change no page follow before the next run, that equals the deletion of the label: its version stays for the restore window.

The simulator runs backups in 30% of its page schedules, with late requests, purges in the destination and lost commits.
40,000 schedules passed, with 139,767 successful runs, 2,540 refusals without proof and 212 for a pending deletion.

## Measurements

One run on a busy machine with 32 CPUs, with both prefixes in one store with the reference delays and TLS.

| Case | Result |
|---|---|
| 200 tenants of 5 MB and one of 200 MB, first run | 982 MB in 5.2 s |
| The same, unchanged | 2.1 s |
| A cold join on the large tenant, in the source and in the backup | 2 rounds and 89 requests in both |
| Two loops of backups for 45 s, beside three writers, with a restore window and grace period of 2 s | 11 backups, each verified; 6.4 MB stored on both sides at the end |
