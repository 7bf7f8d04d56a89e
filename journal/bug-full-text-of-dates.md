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

**Tests.** `test_full_text_of_dates.py`.
