# A fork with a master key kept damage, timed out, or stored plaintext

Found by models testing keys and storage: `keys/fork_of_plain_source_keeps_damage`, `keys/forced_fork_stores_plaintext`,
`storage/encrypted_fork_times_out_on_slow_link`.

**Symptom.** One damaged reply made the fork of a plain database unreadable, with exit code 0. A fork of 300 MB failed on
a link of 12.5 MB/s. `fork ENCRYPTED PLAIN --force` stored the rows in clear text.

**Cause.** `EncryptedStore` turned a `COPY` into a `GET` and a `PUT` below the scheduler, where neither the object's
checksum nor its size is known. And only the takeover of a name without a live database created a key.

**Fix.** That copy path is deleted, and `StoreTraits::can_copy` says so. `UploadBatch::CopyObject` reads the object with
the manifest's checksum, and uploads it like any other. Hints take the same two requests, without a checksum, because
their readers verify them. `ReplaceDatabase` creates a live destination's key before its takeover, for imports too.
Refusing such a fork would have left no way to replace a plain database in one step.

**Cost.** With a master key, a forced fork or import takes two more reads, and needs a finalized store, as a creation
does. The plain history stays plain until `key rotate`. A hint that is damaged in transit is stored so, and costs a cold
query a round until it is replaced.

**Tests.** `tests/regressions/commands/test_encrypted_forks.py`.

**A flaky test.** `test_encrypted_fork_outlasts_timeout_of_store_copy` took 42, 62 or over 120 s. The rig models an upload's duration as a delay of the reply, which was
20.25 s, against the inactivity timeout of 20 s. The object now takes 17 s in each direction. Release 0.4.0 still fails that; it passed with 12 s.
