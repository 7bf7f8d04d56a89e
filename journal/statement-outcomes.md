# Statement outcomes

## Decision

Each SQL statement returns a `StatementResult`, whose commit outcome (not saved, saved or unknown)
comes from the VFS. Three rules follow from it:

1. A commit is saved only if every state that its request read before is published.
2. After a retryable error or an unknown outcome, the request saves nothing more.
3. A retryable error after a saved commit becomes `PARTIALLY_SAVED`, with the position of that commit.

What a failed request saved is therefore a prefix, which one position describes.

## Problem

The executor assumed that a saved commit proves all earlier reads published. That holds within one
commit queue. After a takeover the next commit uses a new queue, and succeeds although the commit
that an earlier statement read was fenced. The executor also took a `sequence` for one statement, so
one saved commit vouched for the reads after it, and an error after it kept its retryable code.

## Options

| Question | Option | Result |
|---|---|---|
| When to confirm reads | When each transaction ends | Simplest, but every no-op write on a busy tenant waits for a manifest write. Not built. |
| | Before every commit | Waits under the writer lock, which stalls group commit. Not built. |
| | Before a commit on another queue | Chosen. It waits only after a takeover. |
| Statements after a retryable error | Run them, and rename the error if one commits | The saved set has holes, and after SQLite's automatic rollback half a transaction commits by itself. |
| | Skip them all | A batch's `ROLLBACK` step would not run. |
| | Refuse only writes and commits | Chosen. |
| A transaction that the node ended | A null baton | `@libsql/client` 0.18 then sends the next statement on a new stream, outside any transaction. |
| | An HTTP error | Chosen where nothing was saved. |

When reads are discarded, batch conditions are evaluated again on the corrected outcomes.
`@libsql/client` awaits the steps in order, so errors in the later steps would be unhandled rejections.

## Wrong guesses

- `SQLITE_BUSY` was taken to leave the transaction open. After a wait of over 8 s the VFS reports it
  as an I/O error, and SQLite rolls back. The executor now asks SQLite.
- The manual advised a read before repeating a write of unknown outcome. The commit can be saved after
  that read, so only an idempotent write may be repeated.

## Requests that may be resent

The entry node's token analysis only selects how a request is forwarded. The executing node's VFS
refuses any commit of a request that may be resent. `sqlite3_stmt_readonly` would not do: it is true
for `SELECT optimize(t)`, which writes. Pragmas and transaction control are recognized by SQLite's
authorizer, and `READONLY` by its parser.
