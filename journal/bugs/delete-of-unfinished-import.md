# An update undid the delete of its unfinished import

**Found by:** a model testing the operator's tools: `operator/first_update_overrides_operator`.

**Symptom:** a tenant that was deleted or purged during its first `import --update` existed again.

**Cause:** the tombstone had no lineage, like that of an import which cleanup has ended.

**Fix:** a delete or purge gives it one.

**Cost:** none.

**Tests:** `test_first_update_keeps_delete`.
