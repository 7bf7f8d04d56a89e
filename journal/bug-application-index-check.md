# The index check misjudged the application's functions and collations

Found by models that tested imports and clients. Reports: `cutover/collation_import_refused`,
`clients/overridden_function_index`, and "import does not check indexes on application functions".

**Symptom.** An intact file with a collation in an index's `WHERE` clause was refused. An index on the
application's Unicode `lower` was rebuilt with the built-in one, and its host then missed rows. An index
on `round(price, 2), slug(id)` was marked as checked, although nodes could search its first key.

**Cause.** The check used a binary collation and the built-in function instead of the application's, and
skipped a whole index for one unknown function.

**Fix.** A comparison that calls a placeholder has no result, and is repeated for each key alone. The
extension also has placeholders for the built-in functions that its host has replaced. Other programs
cannot see those, but versions of SQLite agree on letter case: so an index on `lower` or `upper` whose
non-ASCII values differ is the application's. Such an index is never rebuilt or marked automatically.
Import warns, and statements that use it on nodes fail and name `REINDEX`.

**Cost.** One scan for each key of such an index. While one differs, nodes check each version that they
write. A replacement of any other built-in function still looks like another SQLite version to nodes.

**Tests.** `test_collation_import_refused`, `test_index_on_replaced_function_stays_usable`,
`test_computable_keys_of_application_index_are_checked`.
