# A forked child resolved a relative `cache_dir` again

Found by a model testing the fixes.

**Symptom.** After `chdir` and `fork`, an inherited connection used another cache directory, or failed if it could not create one.

**Cause.** The child [inherited](forked-child-settings.md) the relative path.

**Fix.** Each engine records its absolute path, which a descendant with the same `cache_dir` uses. Later opens still compare the URI's text.

**Cost.** A child that needs another directory must pass another `cache_dir`.

**Test.** `test_forked_child_resolves_cache_directory_again`.
