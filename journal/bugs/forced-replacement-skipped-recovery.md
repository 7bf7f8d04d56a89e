# Most forced imports and forks skipped the recovery of a lost name

**Found by:** a model testing the operator's tools: `forced_import_skips_recovery`.

**Symptom:** after a lost manifest, `import --force --update`, `fork --force`, and the forced calls of the admin API and the C API made revoked
tokens valid and reused version numbers.

**Cause:** two commands called the recovery themselves, and no other caller did.

**Fix:** import, update and fork read their destination with `ReadDestinationManifest`, and call `RecoverLostName` after the checks of their source.
A manifest is lost if it is damaged, if the process has read it before, or if the name has another object. A plain `import --force` keeps
its [wider rule](lost-name-without-objects.md), which includes every unused name. A forced fork through the admin API still fails for a damaged
manifest, since it is routed to the owner.

**Open:** a name that has lost all objects, or whose manifest was its only one, looks unused to a process that has not read it. The wider rule for every
caller would give each forced upload or fork of a new name a tombstone and a request to each node, revoke its tokens, and refuse an empty file.
Programs for 0.4.0 make those calls at each signup, so only `import --force` recovers such a name.

**Cost:** a forced call sends one LIST of one key, concurrently with the manifest's GET, unless the process has already read a manifest of that name.
So `import DIRECTORY --force --update` sends one for each file. An unused name takes no further round, and keeps its tokens. A plain
`import --force` of an existing database reads the manifest once instead of twice, and a recovery opens its file once.

**Tests:** `test_forced_replacement.py`, in which `test_forced_upload_recovers_name_without_objects[new_node]` is expected to fail.
