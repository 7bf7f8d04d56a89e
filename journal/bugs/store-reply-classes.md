# A gateway's reply counted as a missing object or as an SQL error

**Found by:** a model comparing the store client with its specifications. Reports: `specs/empty_404_reads_as_missing`.

**Symptom:** Existing databases read as empty or missing.

**Cause:** An empty 404 was taken for `NoSuchKey`. Other unlisted statuses became `INVALID_ARGUMENT`, the code of
errors in SQL. Any damaged `IsTruncated` ended a listing.

**Fix:** Only `NoSuchKey` proves absence, and only `false` ends a listing. An unlisted status is `IO_ERROR` for a read
and `PERMISSION_DENIED` for a write. The unit tests that stated the old classes now state these.

**Failed or rejected attempts:** `IO_ERROR` for writes too would make a commit repeat a definitely refused write
without end.

**Cost:** A store that answers a missing key with an empty 404 no longer works. No tested store does.

**Tests:** `test_empty_404_reads_as_missing` in tests/regressions. `S3StoreTest.EmptyNotFoundReplyProvesNoAbsence`.
