# Request ids and idempotency keys

## Problem

A forwarded write could not be resent, so each failed hop made its outcome unknown, and a client had
no safe way to repeat it. [protocol.md](../src/db/README.md#request-ids) has the rules.

## Choices

| Question | Options | Choice |
|---|---|---|
| Where records live | A table in the database changes the user's pages, and a restore removes it. Another object is not atomic with the commit. | The manifest. The previous release preserves the unknown field, so no new version is needed. |
| A client's key as the id | A key has no time, so `min_request_time` cannot refuse a late copy. An empty record would also block the retry after a retryable error. | Two lists. Each attempt has its own id, and only a commit records the key. |
| When an id is looked up | Under the writer lock before the request runs: a second lock wait, a deadlock with the stream's own transaction, and a cold read without its hints. | At each commit, in `CommitQueue`. A request that commits nothing is looked up afterwards, and only if it is resent or has a key. |
| Long requests | 2,048 records are 0.4 s at 5,000 commits a second, so a request that waits for the lock would expire. | An open queue admits the request when it arrives. It then does not expire in that queue. |
| The reply when only the record is left | `PARTIALLY_SAVED` is exact, but existing clients take every HTTP error except one to mean that nothing was saved. | `COMMIT_OUTCOME_UNKNOWN` with `saved`, and `PARTIALLY_SAVED` only for a request with a key. |
| Too many keys | Forgetting early breaks the promise silently. | Later keys displace one only after 2 minutes, and above 65,536 new ones are refused. |

## Rules that the first design lacked

Each has a mutant in `request.pml`.

- Removing a key must raise `min_request_time` too. Otherwise a repetition that was sent in time, and
  then paused, commits again (`KEY_EXPIRY_KEEPS_MIN_TIME`).
- A lookup must include unpublished records: the first copy can have timed out with its write
  unresolved (`LOOK_UP_PUBLISHED_ONLY`).
- Admission belongs to a queue, not to an epoch number. A fenced takeover and its repetition have the
  same number, and the second base can hold the record (`ADMISSION_OUTLIVES_QUEUE`).

## Resends between healthy nodes

The fault test (seed 1, a virtual machine with 8 cores) reported 18 failed operations in its rolling
restart. Its peer proxies stalled for 240 ms and more, so healthy nodes resent each other's writes.

| Symptom | Cause | Change |
|---|---|---|
| `CANCELLED` for a connected client | The first copy waited over 2 s for the writer lock, and was cancelled 2 s after its own connection closed. The second copy was waiting for that reply. | The 2 s count from the last time that any copy was connected. The classification of which requests get them is deleted. |
| `COMMIT_OUTCOME_UNKNOWN`, with no failed node | The database moved between two copies, and the reply stayed on the previous owner. | The new owner fetches the reply. |
| A needless move (found in the code) | A draining node requested a release in order to save an empty record. | It routes the copy to the owner. |

The logs were at the level `warning`, so they do not show why each database moved, or what held the lock.
The wait matches the 2 s after which an idle transaction expires, as one does whose baton was lost.

Rejected without a measurement: never cancelling a forwarded write, which lets an abandoned statement
hold the writer lock for 10 minutes; not caching a cancelled reply, which leaves a request that was
cancelled between two commits without results; and replies in the manifest, which every commit would pay for.

One run with the same seed then had no violation in 477,153 operations and 317 faults. The test had
gained a workload with idempotency keys in between. The first write took at most 1.62 s after a kill,
1.63 s after a pause (the target is 1.5 s), and 3.02 s after SIGTERM (2.03 s before).

A likely cause of the moves was found later, and that run does not include its fix. A node's cleanup
checked for a writing owner only if the node had opened the database, so a restarted node took busy
databases. The check now uses the manifest that the cleanup reads anyway. Two first regression tests
passed without the fix: a cleanup takes over only if it must write the manifest.

## A failure is final

A repetition could get a definite error while the first attempt was still on its way, and that attempt
then committed ([the bug](bugs/repeated-key-skips-running-request.md)). No node can tell a request that waits at a
paused node from a retry, so the failure must refuse both.

| Question | Options | Choice |
|---|---|---|
| Which replies save a record | Every keyed request that commits nothing, as in aa10734, made reads and pragmas fail during drains. | Only a write whose first error is not retryable. The first error decides, because a batch that gets `SQLITE_BUSY` usually fails its `ROLLBACK` too. |
| The record | A new kind would be ignored by version 0.3.0. | The empty record of a lost stream. Version 0.3.0 refuses the request with `STREAM_EXPIRED`, and keeps the record for at least 2 minutes. The body includes the baton, so the request itself shows which reply applies. |
| Its lifetime | 2 minutes is short for a paused node. Counting it among the 4,096 keys lets failures displace commits. | That of a key, counted separately. Empty records used to expire only at the front of the list, so failures behind one old commit would have filled its 65,536 entries. |
| Held streams | A record for each failed statement of a transaction needs the writer lock and the owner. | None: the failure has used the baton. |
| A client's disconnect | `CANCELLED` would be final, and would refuse the retry that follows a timeout. | With a key, it is `UNAVAILABLE`. |
| A refused token, a missing database | A revoked token must not write, and a missing database has no manifest. | These errors are not final. |
| A quarantine | The first version saved a record, which [crashed further nodes](bugs/key-bypasses-quarantine.md). `COMMIT_OUTCOME_UNKNOWN` would hide the cause and invite retries. | `REQUEST_QUARANTINED` is not final. |
| 65,536 keys | The first version expired records only in a commit or a manifest write. After 71 s of failing writes had filled the list, each further one still got `OVERLOADED` 160 s later, until a commit. | Every record is preceded by the expiry. |

A failed write now costs one manifest write, and waits for the writer lock as a commit does. So even a
syntax error with a key ends another client's idle transaction after 2 s.

With failures, `request.pml` has 1,720,955 states, and detects four more mutations. The simulator's
SQL schedules had no keys before. They now send three attempts of a write that fails at every even row
count: 2,000 schedules passed with 4,441 final errors and 3,907 confirmations. Without the record, seed 6
saves a failed write.

## A success without a change is final

`UPDATE ... WHERE balance >= 100` returned no rows to a repetition, and the delayed first attempt then debited
the balance ([the bug](bugs/key-commits-after-empty-success.md)). Such a success now saves the same record as a failure.

| Question | Options | Choice |
|---|---|---|
| The record | That of a commit would make a repetition get `PARTIALLY_SAVED`, from which a client concludes that the debit is saved. A third kind would be ignored by version 0.3.0. | That of a failure. Its meaning is the same: nothing was saved, and nothing will be. |
| The reply to a repetition | Always `IDEMPOTENCY_KEY_FAILED` gives an error after each lost reply, where 0.3.0 gave a result. | The cached reply, and that code without one. The cache is indexed by key and body, because another body can still commit under the key. |
| `BEGIN` and a write, without `COMMIT` | A record costs a manifest write under the writer lock, and refuses a transaction that restarts with the same keys. | None if no attempt can commit. The first version exempted any number of writes, but after the conflict of `INSERT OR ROLLBACK` the next write commits by itself. So only one write is exempt. |

A request with two writes in an open transaction is not exempt. Its repetition was told that it had "changed no data", even after the
`COMMIT`, which invited a second run. The message now says that a later request may have committed that transaction.

Each write with a key that changes nothing now costs one manifest write. `request.pml` needed no change, since its
failure stands for any final reply without a commit. Half of the simulator's keyed writes now use `INSERT OR IGNORE`.

## Not done

A write whose node dies between its commit and its reply still gets an error, because the row count
is known only after the commit and is not in the record.
