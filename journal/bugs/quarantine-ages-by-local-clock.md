# A node with a fast clock deleted the records of quarantined requests

**Found by:** a model reading the code.

**Symptom:** a node that started with its clock 2 hours ahead deleted a new record, so later nodes would run that request again.

**Cause:** the age of a record was the node's time minus the store's `Last-Modified`.

**Fix:** both times are the store's, as for quarantined databases.

**Test:** `test_fast_clock_keeps_quarantine_record`.
