# Request ids and idempotency keys

## Problem

A forwarded write could not be resent, so each failed hop made its outcome unknown, and a client had
no safe way to repeat it. [protocol.md](../docs/protocol.md#request-ids) has the rules.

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

## Not done

A write whose node dies between its commit and its reply still gets an error, because the row count
is known only after the commit and is not in the record.
