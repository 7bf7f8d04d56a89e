# Import ignored a full-text index of formatted dates

Found by a model testing the operator's tools. Report: `ops/full_text_of_dates`.

**Symptom.** SQLite 3.40.1 had indexed `date('2023-04-31')` unchanged. A node deleted the tokens of `2023-05-01`, so the deleted row still
matched. Import gave no warning.

**Cause.** Import checked only tables with real numbers or rounding calls.

**Fix.** It also checks a table whose content has a date or JSON function in a view or a `VIRTUAL` column. A scan with substitute date
functions shows whether one receives an overflowing day or hour 24. Only then is an index that differs in digits rebuilt, as for rounded
content. Any other difference gives a warning.

**Rejected.** Treating every date function as rounding would replace an application's index of other numbers in files with valid dates.

**Cost.** For such a table, a copy of the file and an `integrity-check`, and a warning if its index is partial. One more scan of each checked table.

## Other functions, filters and `TMPDIR`

A model testing that fix found more cases. Import neither rebuilt nor warned for `->>` or `json_extract` with an escaped key, or `unixepoch` of a fraction that
rounds up. A view's `WHERE date(created) > ...` hid April 31, because the substitute function returned NULL. `%F` gave only a warning. The copy made the import of a
correct table fail without a usable `TMPDIR`.

**Fix.** Any function call in a view or `VIRTUAL` column starts the check. `integrity-check` runs on the source's pages, and a copy is made only for a rebuild, for
rounded content or real numbers, or if that check cannot run. The substitutes in `legacy_functions.cc` call the built-in functions, and reproduce the known
results of 3.40. An index that passes `integrity-check` with them is complete, so it is rebuilt. An inexact substitute can only leave a warning.

**Rejected.** Rebuilding every differing index that has all rows. Its tokens do not distinguish another version from an application that indexes other text, as in
`test_valid_dates_cause_no_rebuild_of_custom_index`.

**Cost.** Three scans of the content replace one. With a content view that calls `coalesce`, the upload of a 110 MB file took 5.6 s instead of 3.6 s, and
`import --update` after a small change 1.7 to 2.0 s instead of 0.3 s, on a shared machine. More tables are checked, and get a warning if they are partial.

**Remaining.** Other differences, such as text after `\u0000` in a JSON string, give only the warning. `test_imported_full_text_misses_text_after_nul` is expected to fail.

**Tests.** `test_full_text_of_dates.py`.

## CPU limits, and three more differences

A model testing that fix found two regressions. A view that ends only with the current functions used a whole CPU limit for each table: 40.6 s for 8 tables.
Near the limit, the scan with substitutes was interrupted before an April 31 in the last row, so a warning replaced the rebuild. It also found three differences
that only gave a warning: a fraction from .9995 with a zone offset or with `%f`, and `json_extract` with two paths and an escaped key.

**Cause.** The three scans shared one limit, and their interruption did not lower that of the next table. The substitutes lacked those three cases.

**Fix.** The scan with substitutes has its own limit, which falls by half of each use, so all tables take at most 10 s for it. An interruption of the remaining check halves
the limit of later tables. The substitutes reproduce the three differences, and mask escapes only in keys.

**Failed attempt.** Separate limits alone took 20 s for 5 tables. `sqlite3_reset` succeeds on an abandoned connection, so the hash of an interrupted scan counted as a difference.
In one of two runs they also still missed the April 31, because the substitutes are several times slower than the built-in functions. So an incomplete scan is followed by the earlier one, whose date functions return NULL.

**Cost.** Up to two more connections for each checked table, and up to 10 s more CPU time for a file. A view near the limit takes about twice as long as before the substitutes.

**Tests.** `test_full_text_check_limits.py`.

## Since 0.4.0

These rules are deleted, and [the operator decides](../full-text-import.md). The tests that were expected to fail pass with a choice, or compare with a local file.
