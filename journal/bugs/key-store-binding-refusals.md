# The binding of a key store refused signups and forced backups

Found by a model that tested the fix. The fixes of [processes without a key](keyless-process-in-encrypted-store.md) and of
[backup destinations](key-store-as-backup-destination.md) caused them.

| Symptom | Cause | Fix |
|---|---|---|
| After one `list` with `COLDPAGE_KEY_STORE`, nodes without a key refused signups in a plain store | The binding counted as proof of rings | The object `has-key-rings` does. A process writes it when it creates or finds the fleet's ring in a separate key store |
| `backup --force` failed if the destination's `key-store-id` or `keys/id` was lost or damaged | Every such destination counted as a key store | A forced run replaces both if the destination has branch keys, records this source, and is not the source's key store |

**Cost.** With a separate key store, a start takes one more GET, or two until the first ring.

**Limit.** If only 0.4.0 has used a separate key store, a process without a key creates plain databases, as in that release, until the first start
of a later one with the key. Assuming rings for every binding of 0.4.0 would refuse signups in plain stores after an upgrade.

**Tests.** `test_node_creates_databases_until_rolling_restart_reaches_it`, `test_start_records_the_rings_of_0_4_0` and
`test_forced_backup_repairs_its_binding`.
