# An upload appeared after its database's purge

Found by a model's checker of recorded requests, in a run on e46ca7a.

**Symptom.** A purge succeeded, and a second later the store listed an object of that database.

**Cause.** The store had answered uploads with status 500, and applied them 36 s later, after the purge's listing.

**Open.** No fix was built. No request cancels such an upload, and a store states no limit for its delay, so no wait before the listing is sufficient.
A repeated purge erases the object. By the code, so does the cleanup for which each purge stores a marker; that is untested.

Two designs would prevent it, so it stays a known issue. Neither was built:

| Design | Cost |
|---|---|
| Every upload is multipart, and a purge aborts the open ones | Three dependent requests instead of one, in each large commit and flush. A late request to start an upload stores no data. |
| Every object is encrypted with a key in the manifest, which the purge erases | A new format for all objects, hints and caches, and a rewrite of existing data. The unreadable object would still appear. |

For an encrypted database, `key destroy` is the second design. A purge does not do the same, because an interrupted destruction blocks the
name, and only a command can finish it. That would change the admin API's purge, and still leave plain databases.

The key lists of [deletions](backup-deletion-races.md) do not help here: they could only make every later purge of that name fail.

**Tests.** `test_repeated_purge_erases_late_upload`, and the expected failure `test_late_upload_survives_purge`.
