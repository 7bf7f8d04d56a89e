# A deleted row's bytes outlasted its version, `compact` and `gc`

Found by a model that tested the manual as a user. Release 0.4.0 has it.

**Symptom.** The store and new backups held a row nine restore windows after its `DELETE`.

| Where it stayed | Fix |
|---|---|
| A compaction keeps groups with up to 12% garbage, objects with an old segment, large parts and outdated sections | A requested compaction keeps none of those. Automatic ones are unchanged. |
| A failed write of a hint was only logged | `compact` then exits with 6. |
| A node replaces the hydration copy only at its eviction, and a former owner can store an old hint late | Cleanup checks the boot hint and the copy once they are older than the restore window. It deletes a stale hint, and replaces a stale copy, without which the next wake would be slower. |

Erasing by itself was rejected: it would rewrite a 32 MiB group for each tenant that changes one page in a week. No rule for the
deletion of objects has changed. The simulator runs both kinds of compaction.

**Failed attempts.** Starting a new replay chain after that compaction would save a quarter of the window, but retain a whole copy of the
pages for each run of the command. Once hints were required, one damaged reply failed the compaction in `RequestFailureTest.ErasingCompaction`. The read of a whole
object for the copy is now repeated.

**Cost.** Nothing for an idle tenant. A cleanup takes up to two more GETs, if those hints are older than the window: calculated, $0.80
for a `gc --all` of a million tenants. `compact` of a 217 MB database on the embedded store, on four shared cores, two runs each:

| Deleted rows | Before | After |
|---|---|---|
| One | 0.2 s | 0.6 s |
| 60, in every group | 0.2 to 0.3 s | 1.6 to 1.8 s |

**Limit.** Cleanup does not read the other sections. By the code, a writer that loses a race with the compaction can overwrite one with
older bytes, until a wake finds it damaged or `compact` is repeated.

**Tests.** `test_documented_commands_erase_row_of_idle_database` searches the decoded objects of the store, an existing backup and a
new one. Also `test_compaction_erases_expired_row`, `CleanupTest.LateHintsDoNotOutlastTheirVersion` and
`CleanupTest.LaterCommitsKeepReplacedObjectsForAQuarterOfTheWindow`.
