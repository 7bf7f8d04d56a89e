# Some version-dependent indexes were never checked

Found by a model testing clients. Report: `clients/version_dependent_index_unchecked`.

**Symptom.** After the import of a file of SQLite 3.40.1, lookups missed rows of an index on an added
column with `DEFAULT 0xFFFFFFFF`, or on `substr(name, 2, 3000000000)`.

**Cause.** The lexical classification ignored defaults, which old rows evaluate at each read, integers above
32 bits, and the conversion in a comparison of a text column with a numeric one.

**Fix.** All three count now. Of 150 pairs of a type and a default, 3.40.1 and 3.54.1 gave unequal values
only for long hexadecimal or zero-padded integers, and for booleans in text columns.

**Cost.** Those indexes are checked once. A mark that 68d8f78 stored for other indexes of the same
database also covers them, so they need `REINDEX` there.

**Tests.** `test_import_checks_defaults_and_long_integers`, `ComputedIndexTest`.
