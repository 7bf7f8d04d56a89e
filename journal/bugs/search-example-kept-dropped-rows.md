# The search example kept dropped rows, or stopped at one tenant

Found by a model testing the feeds: `feeds/example_keeps_dropped_notes`, `feeds/example_stops_at_one_tenant`.

**Symptom.** After a rebuild of a table spelled `Notes`, the index kept its removed rows. A past version without the column `body` ended every run.

**Cause.** The example compared names with their case, and assumed the current columns in every version.

**Fix.** It compares names in lower case, and indexes a missing column as empty text.

**Cost.** None.

**Test.** `test_search_example_follows_schema_changes`.
