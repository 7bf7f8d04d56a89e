# Import did not notice that its file was already damaged

Found by a model testing imports: "import notices neither an already damaged FTS5 index nor a damaged
B-tree".

**Symptom.** A file with an invalid leaf, or with an FTS5 index of other words, imported without a message.

**Cause.** Import copies pages, and tolerates every structure that it cannot parse.

**Fix.** It runs `PRAGMA quick_check` on a file that it stores whole, and warns with the first finding. It
does not refuse: the stored database equals the file, whose application may still read most of it.

**Cost.** Three runs on the embedded store: 0.71 to 0.83 s instead of 0.73 to 0.89 s for 93 MB, and 1.9 to
2.6 s instead of 1.0 to 1.1 s for 145 MB with an FTS5 index.

**Remaining.** `integrity_check` would also compare indexes with their tables, with one seek for each entry.

**Test.** `test_import_reports_damage`.
