# A tenant's migration records crashed or repeated the fleet's migration

**Found by:** a model testing the operator's tools.

**Symptom:** an id of 200,000 digits crashed the command and the node. An endless view named `_coldpage_migrations` exhausted a node's
memory. A trigger that ignored the record's insert made one migration commit thousands of times, and an id with NUL was applied by each job.

**Cause:** the records were trusted. All were copied into memory and given to `std::regex`, which recurses for each character, and nothing
checked the insert.

**Fix:** only an ordinary table is read. A command keeps only the records that its plan needs, up to 8 MiB. A name above 255 bytes has no
number. A transaction reads its records again before its commit, and fails unless it finds the new one and all earlier ones. A job stores no
message of a trigger on that table. The other uses of `std::regex` take file names, or texts that were already cut to a fixed length.

**Rejected:** a limit on the count of all records. A script that runs each minute with a new id would reach it, and deleting ids is refused.

**Cost:** two more scans of the table for each migration. `--status` fails for a database with more than about 50,000 records.

**Tests:** `tests/regressions/migrations/test_untrusted_records.py`.
