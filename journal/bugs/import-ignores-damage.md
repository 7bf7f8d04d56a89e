# Import did not notice that its file was already damaged

Found by a model testing imports: "import notices neither an already damaged FTS5 index nor a damaged
B-tree".

**Symptom.** A file with an invalid leaf, or with an FTS5 index of other words, imported without a message.

**Cause.** Import copies pages, and tolerates every structure that it cannot parse.

**Fix.** It runs `PRAGMA quick_check` on a file that it stores whole, and warns with the first finding. It
does not refuse: the stored database equals the file, whose application may still read most of it.

**Cost.** Three runs on the embedded store: 0.71 to 0.83 s instead of 0.73 to 0.89 s for 93 MB, and 1.9 to
2.6 s instead of 1.0 to 1.1 s for 145 MB with an FTS5 index.

**Test.** `test_import_reports_damage`.

## Ordinary indexes

`quick_check` only counts an index's entries, so a wrong key gave no warning. It also called an FTS4 table
damaged if the application indexes only some rows of its external content. Import now ignores that message,
and gives each ordinary index the hash comparison of computed indexes, with rowids and the order in each page.

For 230 MB with a million rows and three indexes, `integrity_check` took 5.0 s against 0.2 s, and would need the
application's collations. With hashes, the import took 3.0 to 3.8 s instead of 1.8 to 2.2 s (three runs each,
busy machine). They miss swapped pages of one index, and duplicates in a `UNIQUE` one.

**Tests.** `test_import_reports_damaged_ordinary_index`, and `test_ordinary_index_damage.py`.
