# A `tables` token could call no function of a loaded extension

**Found by:** a model that tested the [list of allowed functions](tables-token-exceeds-claim.md), which caused it.

**Symptom:** `vec_distance_cosine` of sqlite-vec gave `SQLITE_AUTH`, as did each insert into a table whose `CHECK` calls `vec_length`.

**Cause:** the list had only SQLite's own functions.

**Fix:** each function name that `--load-extension` adds to a connection is allowed. The operator has chosen that code.

**Cost:** one more connection for each extension at the start. As in 0.4.0, the claim does not limit SQL that such a function runs itself.

**Test:** `test_functions_of_loaded_extension_are_allowed`.
