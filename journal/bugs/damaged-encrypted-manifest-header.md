# A damaged header of an encrypted manifest blocked its recovery

Found by a model testing encryption.

**Symptom.** After one changed bit in the manifest's key id, `import --force`, `delete --purge --force` and `key destroy` all failed.

**Cause.** The manifest counted as one whose key is missing, which nothing may replace.

**Fix.** It counts as damaged if its first block authenticates under the header of one of the ring's keys, or if it lacks the magic number of every
manifest. A manifest whose key is really missing is still refused, since the key can return. The guide says how to give that database up.

**Test.** `test_forced_import_replaces_manifest_with_damaged_header`.
