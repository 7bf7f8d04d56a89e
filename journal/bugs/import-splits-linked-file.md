# One file with two names became two databases

**Found by:** a model testing the CLI, as a lead.

**Symptom:** `import DIRECTORY` imported both `acme.db` and the symbolic link `current.db`, without a warning. An application
that uses both names then no longer reads its own writes.

**Cause:** the listing compared only database names.

**Fix:** it also compares the targets of links, across all shards, and fails before it imports anything. Omitting the link was
rejected: either name can be the one in use, and `--update` would leave the other database outdated and exit with 0. Hard links stay
separate databases, since deduplication creates them for unrelated files, and SQLite gives each name its own journal.

**Cost:** such a directory is refused. Each link and each file in a subdirectory is resolved, and its path is kept during the listing.

**Tests:** `test_import_splits_linked_file`, `test_import_follows_only_name_of_file`.

A model reviewing the fix found that `latest.log -> app.log`, or a link to an omitted file or one with an invalid name, also refused the whole
directory. The check now requires that both entries can become databases. That reads the header of each resolved file once more.
**Test:** `test_link_without_second_database_is_accepted`.
