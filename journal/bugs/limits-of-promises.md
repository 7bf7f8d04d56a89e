# Five limits of the promises had no test (open)

**Found by** a model that compared the manual's caveats with the known issues. Each case was reproduced on the real programs, and its test is an expected failure.

## An idempotency key expires

**Symptom.** After 4,096 later keys and 2 minutes, a repetition commits again (`test_displaced_key_commits_once`).

**Cause.** The keys are in the manifest, which each commit writes and each wake reads, so their number is bounded.

A key is opaque and has no date, so an expired key's request equals a new one. Only keeping every key tells them apart:

| Option | Result |
|---|---|
| Keep all keys for 24 hours | 4,096 keys took a manifest from 25,406 to 107,062 bytes, or 20 bytes each. The limit of 65,536 keys would take 1.3 MB in each commit and wake, and refuse a database's keyed writes above 0.76 a second. A key would still expire |
| A filter of the expired keys | It fills without a bound, and then refuses new keys. Not built |
| A table in the database | It changes the application's schema, and a restore forgets the keys. Not built. An application can do that with a unique column |

## The fleet's feed misses a creation

**Symptom.** A process sends a name's first manifest and is killed. The write applies after a finalization, and the feed has no entry
(`test_feed_names_creation_that_outlasts_finalization`).

**Cause.** A store that is not finalized has no [feed records](../fleet-feed.md#a-paused-writer), and the finalization's listing lacks the name.

**Failed attempt.** A prototype stored a record before every creation, also in such a store. The test passed. But nothing collects records there: 5 creations left
10 objects, also after `gc --all`. That needs a second mechanism to delete them, and the late database would still not be fenced. It was discarded. A second
finalization is the remedy for the fence.

In a finalized store, the same happens if the write is delayed for longer than the feed's retention. No request cancels a write that was sent, so a fix must poll the name
forever, or store a placeholder, which [endangers a lost database](../fleet-feed.md#a-paused-writer). That variant has no test.

## A backup misses damage under an equal ETag

**Symptom.** A run succeeds, and `verify` of its copy fails (`test_backup_finds_damage_under_same_etag`).

**Cause.** A run compares [keys, sizes and ETags](backup-trusts-names.md), and reads no object of an unchanged database.

Every reply that such a run gets equals that of an intact destination. Only reading the bytes finds the damage, which is what `--force` and `verify` do. As the default, each run would
download the whole backup, and damage after that read would still go unnoticed. It was not changed.

## `restore --all` omits a later change

**Symptom.** A database that first changes during the run keeps that change (`test_restore_includes_database_changed_after_selection`).

**Cause.** A run [selects once](restore-run-without-record.md).

At the selection, that database had the target's pages. So the result equals a restore of it at that moment, followed by the write, as for a database that is written just after
its own restore. Selecting again is the earlier design, which discarded valid commits. Failing the run instead would fail it on every fleet that serves writes, and a write after the
last check would remain. Only stopping the writer closes the gap.

## Usage lacks a crashed node's last minute

**Symptom.** A saved insert is not counted after its node is killed (`test_usage_includes_last_minute_of_killed_node`).

**Cause.** A node [stores its counts](../usage.md) once a minute.

A lease read sends no request, so nothing outside the node knows of it. An exact count needs a durable write before each reply. In the store, that is a round trip for each warm
query, [84 ms instead of 1.1 ms](restarted-manifest.md) for a read of the manifest. A file on the node's disk is lost with the machine, and during a store outage no design can store a count. Neither was built.
