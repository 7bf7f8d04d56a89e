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

**Remaining.** If the tokens differ in more than digits, as with `%F`, for which 3.40.1 returns NULL, the index cannot be distinguished from a
partial one. `test_import_rebuilds_full_text_of_new_date_format` is expected to fail. A host's writes are not checked, as for real numbers.

**Also open**, found by a model testing the fixes. No fix was attempted.

- Import neither rebuilds nor warns for `->>` or `json_extract` with an escaped key, or `unixepoch` of a fraction that rounds up, since those
  calls start no check. A view's `WHERE date(created) > ...` hides April 31 from the scan, because the substitute function returns NULL.
  `test_imported_full_text_misses_row` is expected to fail.
- Since this fix, the copy makes the import of a correct table fail without a usable `TMPDIR`.
  `test_full_text_check_needs_temporary_directory` is expected to fail.

**Tests.** `test_full_text_of_dates.py`.
