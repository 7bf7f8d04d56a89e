# A purge did not name retired nodes, or reach the extension's cache

Found by a model that reviewed the manual's caveats.

**Symptom.** The report only counted the nodes that stopped over a day ago, so an operator could not tell
which disks to wipe. Keys of a purged database stayed in an extension's `cache_dir` across restarts.

**Cause.** Only nodes applied the deletion log.

**Fix.** The report lists `retired_nodes`. Every process with a disk cache applies the log at its start and at
each cleanup interval. A directory that no process opens again stays as it is: nothing runs there that a purge could reach. A purge
could fail instead, if each program registered its directory in the store. But readers can lack the permission to write, and one
discarded container would fail every later purge. `test_purge_erases_cache_of_extension` is expected to fail.

**Cost.** With `cache_dir`, the first open takes two more round trips, and the first one after the upgrade
empties the cache.

**Tests.** `test_purge_omits_retired_nodes`, `test_purge_misses_extension_cache`.
