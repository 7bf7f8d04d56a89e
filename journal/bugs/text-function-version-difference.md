# A version difference of `substr` or `replace` counted as a replaced function

Found by a model testing import: `import_leads`.

**Symptom.** Indexes on `substr(x, 1, 1 << 31)` and `replace(length(x), '', 1)` missed rows after an import. One on `replace(amount, pattern, 'x')` gave
`UNSUPPORTED`, although 68d8f78 rebuilds it.

**Cause.** The classifier knew of old versions' 32-bit arguments only for literals and columns, and of their unconverted numbers only for a column with a literal pattern.

**Fix.** It also counts a shift behind `substr`, `length` or `instr` behind `replace`, and a column as the pattern. There was no failed attempt.

**Cost.** Such indexes are checked like other computed indexes.

**Test.** `test_import_rebuilds_index_of_text_function`.
