# `key destroy` left data under keys that survived

Found by the final check of 0.4.0, and by a model testing encryption.

| Symptom | Cause | Fix |
|---|---|---|
| After an interrupted destruction, a new database of the name shared the old keys | Nothing recorded the intent | The first step marks the keys in the ring. A creation refuses a ring with a marked key, and names the command |
| A fenced import uploaded up to 30 MB under the surviving key | Its refresh of the ring took the destruction for a rotation | A refresh is dropped if it marks the writer's key. Only a manifest with the new key moves a process on |
| The command always failed once the database's objects were gone | A purge never succeeds for an unknown name | The name gets a manifest, which the second purge turns into a tombstone. That also fences a concurrent creation |

A mark is [the complement of an id](old-backup-removed-marked-key.md) in the ring's list of destroyed keys, so 0.4.0 keeps and ignores it. That release does not refuse the creation.

The ring cache belongs to the process, so a fenced upload still used the new key after its process had read the new manifest, as on a node
that also serves the name's next database. Each upload now names the key with which its batch began, and fails if a destruction has
replaced that one. This costs no request.

**Tests.** `test_name_is_refused_until_its_key_destruction_ends`, `test_destruction_reaches_removed_database`,
`KeyRotationTest.FencedWriterDoesNotAdoptTheKeyThatSurvivesADestruction`,
`KeyRotationTest.FencedUploadFailsAfterItsProcessHasReadTheNewKey`, and `models/keys.pml`.
