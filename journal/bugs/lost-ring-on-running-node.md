# A running node wrote without a lost key ring, or replaced it

**Found by:** a model testing the operator's tools: `node_commits_without_stored_ring`, `node_replaces_lost_ring`.

**Symptoms:** after the key store had lost a ring, a node acknowledged commits until its exit, and they were unreadable afterwards. A forced
import or fork, an undelete or a creation stored a ring with only a new key. The recovery overwrites no ring, so the earlier versions were
lost although the backup had their key. Any `create` replaced a lost `keys/fleet` in the same way.

**Causes:** the cache ignored a 404 for a ring that it held. `CreateRing` took a missing ring for that of a plain database.

**Fix:** a 404, or a refreshed ring that neither has nor marks the writer's key, sets `is_lost` in the cache and logs an error. Each PUT then
reads the ring first, and fails with `UNSUPPORTED` until the key is back. Reads continue, so the node can still export the database.
The manifest writer treats that error, but [not its code](applied-commit-with-501.md), as a definite refusal, and no longer repeats the write.

`KeyStore::CreateFirstKey` creates no ring while the stored manifest is encrypted, or for the fleet one of the first four objects under
`fleet/` or `jobs/`. It asks the store and not the cache, since a delete erases the cached ring.

**Rejected:** storing the cached ring again. It can be older than a destruction, whose keys would return, or than a rotation, whose key
a recovery would then not restore.

**Limit:** a write starts a refresh if the ring is older than 2 s, and does not wait for it. So the commits of about 2 s are still acknowledged, or
the first one of an idle database. Waiting would add a round and a dependency on the key store to most commits, and a loss just after the check
has the same effect as one before it.

**Cost:** one ranged GET when a name with a manifest gets its first ring, and two listings once for each store. While a key store is lost,
nodes refuse writes also for databases whose keys the backup has.

**Tests:** `test_node_refuses_commits_until_ring_is_recovered`, `test_database_without_ring_is_recovered_from_export`,
`test_node_creates_no_ring_for_encrypted_database`, `test_creation_replaces_no_lost_fleet_ring`.
