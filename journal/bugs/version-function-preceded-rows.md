# `coldpage_version()` named an older version than the rows

Found by a model testing the core: `core/version_function_precedes_rows`.

**Symptom.** In `BEGIN IMMEDIATE` on a node with concurrent writers, the number lacked commits whose rows the transaction read.

**Cause.** A write transaction builds on commits that are not saved yet, and those have no number. It took that of the last saved manifest.

**Fix.** The function waits until the transaction's base is saved, which gives the base its number and time.

**Cost.** Up to two manifest writes of waiting with the writer lock, only in a statement that calls the function.

**Test.** `test_version_function_includes_unsaved_base`.
