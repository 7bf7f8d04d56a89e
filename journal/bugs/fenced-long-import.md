# Nodes fenced every long import

**Found by:** a model testing the known issues, `known/busy_tenant_fences_import`, and one reviewing the code.

**Symptom:** `import --force` failed at each attempt beside one write a second. Even reads fenced an import of
over 10 minutes.

**Cause:** a node replaces an unleased writer at once, and `read_takeover_time` was written once.

**Fix:** the command repeats the import under a lease if a node has fenced it. Uploads renew
`read_takeover_time`.

**Cost:** the file is uploaded twice, and the tenant's writes wait, or get `SQLITE_BUSY`, during the second
upload.

**Tests:** `test_NAME` in `tests/regressions/` for each report, `LifecycleTest.ReadsDoNotFenceALongImport`.
