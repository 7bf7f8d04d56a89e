# A journal failed a directory pass

**Found by:** a model testing import and export. Reports: `cutover/subdirectory_listing_race`,
`cutover/super_journal_listed`.

**Symptom:** The pass failed while the application committed.

**Cause:** The listing resolved journals, which can disappear, and did not know super-journals.

**Fix:** One predicate recognizes journals, before any call that can throw.

**Failed or rejected attempts:** None.

**Cost:** None.

**Tests:** `test_subdirectory_listing_race`, `test_super_journal_listed` in tests/regressions.
