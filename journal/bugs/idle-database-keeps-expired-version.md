# The last versions of an idle database never expired

Found by a model that tested the manual as a user. Release 0.4.0 has it.

**Symptom.** A read-only token read a deleted row through `?version=` and the row feed long after the restore window, also after `gc`.

**Cause.** Only a manifest write removes versions. Commits that stay in the log leave no marker, and cleanup wrote only to free objects.

| Option | Result |
|---|---|
| A marker and a cleanup for each tenant that has written | Not built. Calculated: two PUTs, a LIST and two GETs for each tenant and window, and a takeover that fences an idle extension and outdates the preload and the backup. Expiry would be up to an eighth of the window late, and a lost marker or a tenant of 0.4.0 would need `gc`. |
| The reader writes the manifest | Not built: it fails with read-only store credentials. |
| The reader omits what a write would remove | Chosen. It stores and deletes nothing, so a wrong window or clock can refuse a read, but lose no version. |

**Fix.** `OmitExpiredVersions` applies the cutoff of a write to a copy of the manifest: the earlier of two clocks, the last write's save
time, and the longest of the recorded windows. Selection, listings, bulk restores, feeds, replicas and open connections use it. A
backup's copy is exempt, or an old backup would have no history. Readers cannot know a window that only `gc` was given, so that
command writes the manifest if its `--restore-window` expires a version.

**Cost.** Nothing for an idle tenant, a wake or a commit. A command or the extension reads `format` once more if a version can have expired.

**Limit.** Nodes and commands of 0.4.0 still read such a version.

**Tests.** `test_expiry_needs_no_write_and_no_command`, `test_version_expires_without_later_write`,
`CleanupTest.VersionOfIdleDatabaseExpiresWithoutAWrite` and `CleanupTest.WindowOfTheCommandExpiresLoggedVersionsForEveryReader`. The
simulator's final check read all history with a window of zero. It now does so with a long window, and checks that zero shows none.
