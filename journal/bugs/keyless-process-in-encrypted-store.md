# A process without the master key ran jobs, and stored plain databases

Found by models testing encryption and users' reports.

**Symptom.** `sql --all --on-nodes` without any key made the nodes run its SQL in encrypted databases. An import with an empty
`COLDPAGE_MASTER_KEY` stored a plain database in an encrypted store.

**Cause.** The ring of `jobs/` accepted plaintext until a rotation, which then encrypted it. A process without a key never looked for keys.

**Fix.**

- A process with a master key reads a job's specification and names only as ciphertext, whatever the ring says, since a writer of the store can
  delete the ring. A rotation deletes plain ones. Earlier jobs' plain records stay readable, but cannot supply SQL.
- Without a master key, the creation of a database or job is refused in a store with key rings. A process that has once found none, as a node
  does at its start, is exempt, so signups work during the rolling restart that introduces the key.
- `COLDPAGE_REQUIRE_ENCRYPTION=1` refuses every plain database, which a writer of the store could otherwise put in place of an encrypted one.
  It cannot be the default, because existing plain databases must stay readable.

**Cost.** Without a master key, a node's start takes one more GET, and so does the first creation of a command or the extension. A job that was started
without the key fails once its coordinator has one.

**Limits.** An empty variable counts as unset, so a store's first database is then plain. A writer of the store can still put back an earlier
ciphertext: the earlier store is byte for byte a valid one, so only trusted state outside the store could tell.

**Tests.** `tests/regressions/keys/test_plain_objects.py`.
