# Encryption below the formats, in blocks

## Problem

Whoever could read the bucket or a cache disk could read every tenant, and a purge did not reach a versioned bucket's old objects.
Tenant bytes reach the store through a dozen writers: manifests, groups, segments, the archive, boot hints, parts, sections, bundles,
the hydration copy, page checksums and backups. Most are read by range, and several are copies of others.

## Options

| Option | Result |
|---|---|
| Encrypt each frame, segment, section and log record after its compression | Not built. It decrypts only the frames that SQLite reads, but every writer and reader needs the key, a new writer can forget it, and a rotation changes every checksum and so every manifest copy |
| Encrypt whole objects in an `ObjectStore` | Rejected. A range could not be read |
| **An `ObjectStore` that encrypts blocks of 4 KiB, each with its key's id and salt** | Chosen. One place covers every present and future object, and a rotation replaces an object by the same plaintext, so no reference changes |
| Blocks with one header for the object | Rejected. A range would need the header first, or the manifest would need each object's salt |
| AES-OCB | `openssl speed` decrypted 4 KiB blocks at 3.0 GB/s against GCM's 2.7, which does not justify a mode that FIPS lacks |

## Decisions

- **A rotation keeps the earlier keys in the ring.** Removing one would need a proof that no process still writes with it. Once the objects
  are rewritten, it protects nothing in the store. Only a destruction removes keys, behind two purges: the first leaves a tombstone
  without data, and the second fences every writer that lacks the tombstone's new key.
- **A failed block reads as zeros.** Every stored byte is already under a checksum, which is inside the ciphertext. So retries, the
  fallback from hints, `verify` and the repair by a backup all work unchanged. An error of its own would have needed a case in each.
- **A range starts where a block would, in a plain object too.** The first bytes of the reply then show the encoding, so a reader needs no
  notice that a rotation has encrypted the object since. An expiry of that knowledge was rejected, because it depends on timing.
- **A plain PUT checks the ring afterwards.** A check before it would leave an upload that is in flight plain in a database that refuses plaintext.
- **The manifest gets its new key by a barrier**, which fails no transaction. A busy owner can starve barriers, so a writer also rereads its ring every 2 s.
- **Each copy of a cold manifest request has its own ring request.** One shared request would put the store's unhedged tail into round 1.
- **Cache files use the database's key, which is never on the disk.** A key from the branch key would keep a restarted node's first wakes at one round,
  but a destruction would not reach a stopped node's disk. A preloaded node has the rings in memory.
- **A fork is encrypted again** with its own key. Sharing its source's keys would make a destruction miss, or break, the fork.

## Results

Each run had 150 cold wakes of tenants of 5 to 30 MB, on 2 nodes over TLS. All processes shared 3 CPUs of a machine with a load average of 40 to 55.

| Version | Node CPU time for each wake, ms | p99, ms |
|---|---|---|
| No master key | 25.1; then, alternating, 26.1, 25.5, 25.9 | 174; 175, 170, 176 |
| Every reply decrypted on arrival | 35.7 | 179 |
| Hydrated blocks decrypted when a frame is read | 28.0; then, alternating, 28.6, 31.3, 24.1 | 175; 174, 173, 172 |

The first version missed the target of 10% more CPU time by a factor of four: a quiet wake downloads 7.6 MB, most of it the hydration copy, and SQLite
reads little of that. The hydrator now keeps the ciphertext, and decrypts the blocks under each range that it returns. The mean of the alternating runs
is then 8% above the plain one, but their spread exceeds that difference. Large tenants were not measured.

Two later pairs of simultaneous runs, of 500 wakes each on 4 nodes, gave 22.9 and 22.7 ms plain, and 28.6 and 29.1 ms encrypted: **26% more, which misses the target.**
The p99 was 175 to 176 ms in all four. One simultaneous pair of herds of such tenants gave a p50 of 209 and 217 ms, a p99 of 268 and 269 ms,
14.6 and 17.3 requests, and 12.9 and 15.1 ms of CPU time for each wake, or 17% more.

## Finds of an independent test

| Find | Fix |
|---|---|
| A plain PUT that had failed arrived after a rotation, and replaced a referenced object's ciphertext | Plain PUTs under `objects/` are conditional |
| A wrong `COLDPAGE_KEY_STORE` got a new branch key, and new databases that no other process could open. A shared one let `key destroy` reach another store | Both stores record one random id |
| A change of the master key missed each ring without a database in the source, so a backup's only copy stayed under the old key | `key rotate --all` and `backup` list the rings while there are two master keys |
| The extension's sorts, temporary tables and VACUUM, and an import's recovered copy, were plain | They are `TemporaryFile`s, which also removed the named scratch directory |
| A fork of 616 MB took 1.2 GB of memory that nothing had reserved | It reserves its buffers, and copies at most 8 objects at once |

Changed blocks and truncations in each object of a database gave 35 errors and no wrong row in 495 queries.

## Not built

The object keys under `sections/` show the names of tables. Round 1 requests them before it has the database's key, so hiding them would need a key of the
whole store that never rotates.

## Measured costs

| Three simultaneous pairs of runs | Plain | Encrypted |
|---|---|---|
| p99, ms | 171, 173, 173 | 173, 174, 173 |
| Node CPU time for each wake, ms | 21.2, 22.0, 22.9 | 24.9, 24.0, 26.3, or 9 to 17% more |
| Store requests for each wake | 22.6, 23.1, 23.7 | 27.6, 25.7, 25.4 |
| Stored bytes of an 80 MB tenant | 67.8 MB | 68.6 MB, or 1.1% more |

The tenants had 5 to 30 MB, on 4 nodes. To repeat this, run `scripts/run_benchmarks.py /tmp/benchmarks small --seed 6113`, with and without
`--encrypt`. Each encrypted fork of a [benchmark](../docs/benchmarks.md) takes its own space in the store.
