# One context for a request, and one schema cache

## Problem

Fixes had added flags where two types were missing. Seven members in five classes answered "may this request have committed?", each
with a slightly different meaning, and a request's permissions were copied through three structures. Six classes cached something by the schema cookie, each with its own
invalidation, and one of them was not reset after a refused commit. `QueryRunner` also owned streams, the drain and cancellation.

## Decision

| Type | Replaces |
|---|---|
| `CommitState`, which only the commit path writes | Three flags of `TrackedRequest`, and one each of `Query`, `PipelineOutcome` and the forwarding code |
| `RequestContext`: permissions, the progress monitor, the first failure and the `CommitState` | Five fields of `Query` and of `ExecutionOptions`, two callbacks, and the copies of the failure in the executor and the session |
| `ClientProfile` | Two flags of `Pipeline`, and tests of a header in four files |
| `StreamManager`, `QueryWatch`, `MovedStreamTracker` | Two thirds of `QueryRunner` |
| `SchemaCache`, with an immutable `Schema` | The caches of the cookie guard, the migration counter, the FTS5 guard and the index guard. The statement cache and the connection compare its `SchemaId`. |

The earlier flag for exceptions was set before the first statement, so any failed allocation in a write gave an unknown outcome. The state is now recorded when a
commit is queued, which is exact.

## What stays

- The outcome of each statement's commit stays in the VFS, which the CLI and the extension use without a context.
- `Schema` holds what is derived from the entries, not the entries. Those take about 150 kB on a wide schema, for each of thousands of idle sessions.
- The planner's connection compares the cookie itself. It is only a hint, and also follows versions that no transaction reads.
- Deriving a version's schema identity from the schema's pages would need no trust in the cookie, but a node that loads another process's commit would read the whole schema each time.
- A deferred commit still sleeps for 1 ms, so that a time can select each commit. Times in the manifest are milliseconds. Without the sleep, 1,000 commits
  would either share times, which loses restore points, or be dated in the future.

## Replies that differ from Turso's protocol

Turso's text has a null `last_insert_rowid` after an `UPDATE`, and ends a cursor with a `replication_index` entry. Both stay as they are, because a libSQL client would lose.
`@libsql/hrana-client` 0.10 throws on an unknown cursor entry. libSQL's Rust client stores a null as 0, so its `last_insert_rowid()` would be lost after each `UPDATE`.
Turso's own driver accepts both replies.

Of the HTTP deviations, the absolute form of a target is now accepted. A request without `Host`, an oversized head and an unknown transfer coding keep their statuses: a change would gain nothing
for a client that works today.
