# A different file counted as already imported

**Found by:** a model testing import and export. Reports: `known/sampled_import_skips_other_file`.

**Symptom:** `import DIRECTORY` skipped a file with other rows.

**Cause:** Without a valid import record, eight pages were compared.

**Fix:** The sampling is deleted, and every page is compared.

**Failed or rejected attempts:** None.

**Cost:** After a fork, a restore or an import by the first release, a repeated `import DIRECTORY` downloads the
imported version.

**Tests:** `test_sampled_import_skips_other_file` in tests/regressions.
