# A cursor at the end of a full page survived a rollback

Found by a model testing the feeds: `feeds/cursor_survives_rollback`.

**Symptom.** Once the feed had grown past the cursor again, its reader got 101 of 2,148 new databases, with status 200.

**Cause.** A cursor has a hash of the entry before it. At the start of a segment that entry is in another object, so the check was skipped.

**Fix.** The reader reads that object. Storing the hash in each segment would save the request, but collectors of 0.4.0 would not preserve it.

**Cost.** One more read for each page that starts a segment. If that segment is lost, the cursor expires.

**Test.** `FleetFeedTest.CursorAtTheEndOfASegmentExpiresAfterARollback`.
