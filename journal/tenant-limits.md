# Limits on a tenant's request rate and query time

## Problem

Admission shares the CPUs fairly, but an operator could not cap one tenant. Both limits are fields of the manifest's
settings, like the size limit. A node of 0.3.0 would ignore them, so setting one needs a finalized store.

The options below were compared by their failure cases, and only the chosen ones were built.

## Request rate

| Question | Choice | What the alternative breaks |
|---|---|---|
| Which requests are refused? | Only those that start a stream outside a transaction | An HTTP error closes a stream. A transaction with more statements than the rate could never commit. |
| And the others? | They take a token, and wait for up to 1 s | If they were free, one held stream would evade the limit. |
| Where? | On the executing node, before an offload and before the idempotency key is looked up | Entry nodes would each allow the whole rate. A later refusal would have to finalize the key. |
| A resent copy | Is delayed | Its earlier copy can have committed, so "did not run" could be false. |
| The code | `RATE_LIMITED`, 429 | `OVERLOADED` has status 503, which alerts count as a fault of the node. |

The check must not look the database up in the registry, whose mutex all requests share. So a request that runs copies the
limit from its manifest into a sharded table of buckets, and the check reads one atomic flag if its shard is empty. The
price is that requests which arrive before the node knows the limit all run; they are counted afterwards. A refusal first
confirms the limit against the current manifest, which is free under a lease, so a raised limit applies at once.

The delay first counted toward the 1 s of a [queued transaction](deferred-transactions.md) and toward `--query-timeout`. At
2 requests a second, one of two read-then-write transactions got `SQLITE_BUSY`, and neither did without the limit. The delay
now extends both. Not delaying the holder of a permit would shorten the others' waits, but one open transaction would
then evade the limit.

That extension first had no bound. A transaction that kept reading at 2 requests a second delayed one writer by 10.5 s and
the next by 12.0 s, although the first one's commit had made its snapshot stale. A permit without a write now expires
after the 10 s that a writer waits at most. A lower bound would bring back `SQLITE_BUSY` for shorter transactions.

## Query time

The limit is on CPU time. With elapsed time, a useful limit such as 100 ms would fail every wake and most commits, and
could turn a commit that only waits for the store into an unknown outcome. It would also blame a tenant for the queue
that others cause. The limit is read at each progress check, because a cold query starts without a manifest, and index
checks are exempt, because each retry would start them again.

## Cost

[top.md](top.md#cost) measures the limits together with the load profile.
