# One damaged reply counted as the stored state

**Found by:** models testing cutover, history and the known issues, and reviewing the code:
`cutover/damaged_listing_omits_database`, `history/damaged_listing_omits_database`,
`review/damaged_listing_allows_finalize`, `known/damaged_format_allows_unknown_format`,
`known/verify_reports_damaged_replies`, `core/damaged_reply_drops_deletion`.

**Symptom:** bulk commands omitted a database, a finalization missed an old node, an unknown format was
written, a pending deletion was dropped, and `verify` reported an intact database as corrupt.

**Cause:** a listing has no checksum, and a failed checksum was not attributed to either the reply or the
object. `verify` repeated a whole pass instead of one read.

**Fix:** `src/fetch/confirmed_read.cc` repeats a page until each key has a valid hash or has appeared twice, and
likewise its continuation token. An object counts as damaged after five equal replies. `verify` repeats each
read.

**Cost:** most listings of databases and leases take two requests a page, and three on a store whose tokens
vary. On such a store a damaged token is left for the store to refuse.

**Tests:** `test_NAME` in `tests/regressions/` for each report but the last, and `ConfirmedReadTest`.
