# One class for conditional writes

**Problem.** Nineteen files built conditional requests by hand. Most repeated three rules: an empty ETag means a missing
object, it selects `If-None-Match: *`, and a conflict can be the writer's own retried request.

**Choice.** `ConditionalObject` (`src/fetch`) has a read, a write and the read-edit-write loop. `confirmed_read` moved below it.
The saving is small, about ten lines after the class's own 90, because most of each loop was encoding and its own error handling.

| Users | What they use |
|---|---|
| Fleet objects, job objects, key rings | The loop, each with its former attempt count, backoff and error code. The three messages for exhausted attempts became one. |
| The store id, branch keys, the member directory, the format object, directory shards, the feed head, import records, key rotation | Single reads and writes. None has a loop at this level. |
| Name logs | Reads and writes. The loop takes new names on each attempt, and falls back to a pending object. |
| Usage objects | Reads and writes. The loop writes first, with a remembered ETag, and compares bodies after a conflict. |

## What remains

| File | Reason |
|---|---|
| `manifest_writer`, `manifest_store` | Requests are asynchronous, and an unknown outcome is resolved from the manifest's content. |
| `lease_store` | It is part of the commit protocol. Its single write would fit, but the mutants have not been run against that change. |
| `boot_hint_store` | The write is unconditional for the database's writer. |
| `encrypted_store` | It is a layer below the scheduler. |
| The two write probes | They send false conditions on purpose. |

An opaque version type was not added. Both remote stores use one ETag for reads, writes and listings, so it would only matter
for the generations of Google Cloud Storage.

## Equivalence

The simulator's traces (`--trace`), which have every store request with its virtual time, were compared before and after for
seeds 1 to 1,000, and for 1 to 100 with `--sql`. All were equal, except for an ETag in two messages of seed 565, which also
differs between two runs of one program. The summary hash cannot be used for this: for some seeds it differs between processes.
