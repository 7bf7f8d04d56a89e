# Node limits

## Decision

Request memory, running requests, temporary bytes and open temporary files use one rule
(`ResourceBudget`): a tenant may hold a fraction of what the other tenants leave. Bulk work reserves
its estimated peak and waits (`MemoryPool`). A connection that waits for its client has no thread, and
at the connection limit the largest holder loses its oldest one.

## Problem

| Case, with a limit of 2 GiB | Before | After |
|---|---|---|
| 19,960 connections that send a byte every 4 s | A thread each, until `/health` timed out | 51 threads, 87 MiB, `/health` in 3 to 7 ms |
| 190 connections under `prlimit --nproc=200` | SIGABRT | Each gets 200 or 503 |
| 40 imports of 80 MB | Over 3 GiB | Peak 604 MiB, all succeed |
| 3 bodies with a JSON array of 15 million numbers | Not counted beyond 4 times the body | Peak 207 MiB |
| One query that fills the disk | Other tenants' commits fail | It fails alone, at 45% of the space |

## Shares

| Option | Result |
|---|---|
| A fixed share of a half or three quarters | Two tenants leave nothing. |
| An uncounted 4 MiB for each account | Protects small requests, but 2,048 requests and 4,096 streams can hold 24 GiB. Removed. |
| A quarter of the memory, and 75% of the remainder for each tenant | The second tenant got an eighth of the budget, and a 5 MB result failed on a 256 MiB node. |
| **5/16 of the memory, and 60% of the remainder** | 384, 154, 26, 19 MiB and so on, at 2 GiB. The first figure is unchanged. |
| Cancelling requests of the largest holder | Not built. It is the only rule that holds against any number of tenants at their limits, but it discards admitted work. |

The parts of the memory limit add up to 5/4. Making them add up to one would have cut the open
databases by a third. The page cache is the extra quarter, because it can be cleared at once.

## Freed memory

With every operation counted, concurrent large commits still passed the limit. The rest was free
memory in glibc's arenas: `malloc_trim` does not return the padding of an arena, which was 64 MiB for
each of 64 arenas on 32 CPUs. Peak resident MiB, one run each:

| Variant | 16 commits of 15 MB, limit 512 | 48 of 40 MB, limit 2,048 |
|---|---|---|
| Trim at 85%, checked every 200 ms | 661 | |
| Trim from 50%, checked every 50 ms | 492 | 1,996 |
| **Also one arena for each 128 MiB at most, and padding of an eighth of the limit in all** | 340 | 1,326 |

32 requests for a row of control characters reached 835 MiB under a limit of 512, because a row was
counted after its JSON was written, at six bytes for each. Long values are now counted before.

## Stacks and schemas

Both were first left uncounted, on the wrong guess that the limits on requests bound them. Peak
resident MiB under a limit of 512:

| Input | Uncounted | Counted |
|---|---|---|
| 380 concurrent `LIKE` patterns with 24,000 wildcards | 972 | 222 |
| 12 imports of a 12 kB file whose views expand exponentially | 2,420 | 277 |
| 12 imports of a 5 MB schema | 1,022 | 281 |

A stack is protected beyond 128 KiB. Each fault there charges 256 KiB to the connection, and the pages
are freed when the SQLite call returns. Freeing alone would not bound statements that stay deep.
Schema parsing waits for its turn instead of using the request budget, where a refusal would depend on
other tenants, and would give a false warning or lose a join index.

## Threads

A task that the system refuses a thread stays queued. That alone would deadlock: requests can hold
every thread while they wait for a commit, which needs one. Requests and the helpers of a parallel
loop therefore use `TrySpawn`, which leaves 16 idle threads to `Spawn`.

## Cost of a warm read

A point query on a keep-alive connection still takes four system calls: `recv`, `send`, and two
readings of the thread's CPU time. Instructions outside the kernel, by Callgrind, in the incremental
build:

| Variant | Instructions |
|---|---|
| Without these limits | 39,580 |
| With them | 42,160 |
| **Also keeping empty budget entries, and a constant status line** | 41,450 |
