# A direct edit of a moved schema page kept the cookie

**Found by** a model testing the fix of repeated-schema-cookie.md: `moved_schema_page_keeps_cookie`.

**Symptom.** After an edit with `writable_schema`, another connection stored a column's old default.

**Cause.** `SchemaCookieGuard` cached the page numbers of `sqlite_schema` by lineage and cookie. Another
connection's auto-vacuum moves those pages and changes neither.

**Fix.** With auto-vacuum, the numbers are not cached. The change counter is no key for them: it repeats after a
refused commit.

**Cost.** Each commit to such a database decodes the rows of `sqlite_schema`. Not measured.

**Test.** `test_moved_schema_page_keeps_cookie`.
