# A directory pass overwrote a database that had been replaced from another path

**Found by:** a model testing import and export. Reports: `cutover/update_other_path`,
`first_update_overrides_operator`.

**Symptom:** Recovered rows were replaced by the old file's.

**Cause:** `--update --force` recorded no path. A forced import recorded none if the first import of the name was
still uploading.

**Fix:** Every forced replacement of a name that has a manifest records its path.

**Failed or rejected attempts:** An unforced update from another path stays allowed, because passes over successive
file system snapshots use that.

**Cost:** After `--update --force`, an update from a moved directory needs `--force` once.

**Tests:** `test_update_other_path` in tests/regressions. `test_first_update_keeps_concurrent_import` for the second report.
