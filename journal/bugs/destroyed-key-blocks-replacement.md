# No forced command replaced a manifest with a destroyed key

Found by a model that tested the recovery of keys. Release 0.4.0 has it.

**Symptom.** After old object versions were put back, `backup --force`, `import --force` and `key destroy` failed with `UNSUPPORTED`.

**Cause.** That error protects a manifest whose key may be found again, and so also covered one whose key is gone for good.

**Fix.** `ReadReplaceableManifest`, which all of them use, takes the manifest for damaged if the current ring lists its key as destroyed
and lacks it. Readers keep the error, and so does a key that is only missing.

**Cost.** None.

**Test.** `test_forced_command_replaces_manifest_with_destroyed_key`.
