# The row feed omitted a table whose name followed a space

Found by a model that repeated other projects' bug reports: `reports/feed_omits_table_after_space`.

**Symptom.** `--tables "contacts, notes"` gave no line for `notes`, and the reader's version moved past its rows.

**Cause.** The command and the endpoint each split the list, and kept the space.

**Fix.** One function parses it, and ignores white space around a name. Double quotes select a name that has such a space.

**Cost.** None.

**Test.** `test_table_list_ignores_white_space`.
