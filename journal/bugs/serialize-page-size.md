# `sqlite3_serialize` used an outdated page size

**Found by:** a model testing the extension. Report: `serialize_uses_old_page_size`.

**Symptom:** After a forced import had changed the page size, an idle connection's `sqlite3_serialize` succeeded with a
malformed image. With smaller pages, the image also held heap memory.

**Cause:** SQLite takes the page size before it runs `PRAGMA page_count`, which is what reads the new header.

**Fix:** The VFS records the length of the first read of page 1 after that pragma's prepare. If the header states another
size, SQLite locks the file again, and that lock fails. SQLite then knows the size, so the next call succeeds.

**Failed attempts:** None. The call cannot succeed, because SQLite has already fixed the image's page size.

**Cost:** One failed call. Python's `serialize()` makes two calls, and so succeeds.

**Test:** `test_serialize_uses_old_page_size`.
