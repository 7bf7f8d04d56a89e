# A long float argument was stored as another number

- **Found by** a model testing the clients: `clients/float_argument_digits`.
- **Symptom:** the argument `0.33333333333333333333` was stored as 0.1489, and `1e999`, the documented
  infinity, was refused.
- **Cause:** after a leading zero, `get_double` of simdjson 3.0.1 miscounts the digits, and its 64-bit
  significand wraps. No other code calls it.
- **Fix:** `ParseFloat` converts the raw token with `strtod`, and refuses `nan`, `inf` and hexadecimal forms.
- **Cost:** a copy of each float's text. Forms such as `01` and `1.`, which JSON lacks, are read by value.
- **Tests:** `test_float_argument_digits`, `PipelineParserTest.ParsesFloatsOfAnyLengthAndRange`.
