# `coldpage_version()` named an older version than the rows

Found by a model testing the core: `core/version_function_precedes_rows`.

**Symptom.** In `BEGIN IMMEDIATE` on a node with concurrent writers, the number lacked commits whose rows the transaction read.

**Cause.** A write transaction builds on commits that are not saved yet, and those have no number. It took that of the last saved manifest.

**Fix.** The function waits until the transaction's base is saved, which gives the base its number and time.

A model that reran the script found that it still failed in 3 of 6 runs on a busy machine. A reader can get a saved manifest before the queue that wrote it does.
The base then counted as saved, but kept the queue's older number. It now takes the reader's.

**Cost.** Up to two manifest writes of waiting with the writer lock, only in a statement that calls the function.

**Tests.** `test_version_function_includes_unsaved_base`, `test_version_function_includes_base_that_a_reader_found`.
