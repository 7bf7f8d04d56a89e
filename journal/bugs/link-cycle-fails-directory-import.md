# A cycle of symbolic links failed a whole directory import

Found by a model testing the operator's tools. It breaks the promise that a bulk command continues past a failed database.

**Symptom.** With a link to itself in the directory, or below one tenant with `--subdirectories`, import reported `Too many levels of symbolic links`
and imported nothing. A dangling link failed only itself.

**Cause.** `std::filesystem::status` throws for `ELOOP` but not for `ENOENT`, and an exception ends the listing.

**Fix.** The listing treats such a link as dangling. Other errors still end it, because ignoring an unreadable entry could import a tenant's backup in its place.

**Cost.** One more `stat` for each link, journal lookup and entry of a subdirectory.

**Test.** `test_link_cycle_fails_only_itself`.
