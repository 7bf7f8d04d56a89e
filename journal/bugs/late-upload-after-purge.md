# An upload appeared after its database's purge

Found by a model's checker of recorded requests, in a run on e46ca7a.

**Symptom.** A purge succeeded, and a second later the store listed an object of that database.

**Cause.** The store had answered uploads with status 500, and applied them 36 s later, after the purge's listing.

**Open.** No fix was built. No request cancels such an upload, and a store states no limit for its delay, so no wait before the listing is sufficient.
A repeated purge erases the object. By the code, so does the cleanup for which each purge stores a marker; that is untested.

**Tests.** `test_repeated_purge_erases_late_upload`, and the expected failure `test_late_upload_survives_purge`.
