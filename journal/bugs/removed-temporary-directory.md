# Emptying a node's cache directory failed large sorts and writes

**Found by:** a model testing the core.

**Symptom:** after the empty directory `temporary` was removed, each sort or write above 2 MiB got `IO_ERROR` until a restart.

**Cause:** only the node's start created it.

**Fix:** the periodic update of its limit creates it too. A removed cache directory is not created again, since the node has lost its lock.

**Test:** `test_removed_temporary_directory_is_created_again`.
