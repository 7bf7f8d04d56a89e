# The extension's relative directories changed with chdir

**Found by:** a model testing the extension.

**Symptom:** After the host's `chdir`, a write above 2 MiB failed with a relative `temp_dir`. A relative `cache_dir` stored no pages.

**Cause:** Both paths were resolved at each use.

**Fix:** An open makes `temp_dir` absolute, and the creation of the engine `cache_dir`. Later opens still compare `cache_dir` as it was
written, so one URI stays valid after `chdir`.

**Cost:** None.

**Test:** `test_relative_directory_after_chdir`.
