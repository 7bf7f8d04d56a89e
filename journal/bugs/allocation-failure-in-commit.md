# A failed allocation during a commit

**Found by:** a model that read the code suspected the first fault. The model that checked it failed each of the 146 calls of
`operator new` in one commit of the extension, and found the others. They need a real `std::bad_alloc`, as under `RLIMIT_AS`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `SQLITE_NOMEM`, which a node reports as `OVERLOADED`, for a commit that the next write saved | The VFS mapped every exception to a refusal | Once the commit may be queued, an exception is an unknown outcome | `RefusedCommitTest.ExceptionAfterEnqueueIsNoRefusal` |
| SIGSEGV in the next write | An exception in a constructor of `SharedContent` skipped its destructor, so the borrowed log records were freed | The constructors delegate | `SharedContentTest.FailedAllocationKeepsRecordsOfBase` |
| The next write blocked, and so did the shutdown | `StartPublisherLocked`, `TaskGroup`, `SpawnTask` and `ThreadPool` counted a task or thread before the allocation that starts it | They undo the count. The queue closes, which refuses the commit | `CommitExceptionTest.FailedStartOfPublisherSavesNothing`, `ThreadPoolTest.FailedAllocationOfThreadIsRetried` |
| After that fix, one allocation still blocked it | `Enqueue` had changed the head, but not yet the group | The queue closes | `CommitExceptionTest.PartlyQueuedChangeClosesQueue` |
| A node aborted under `RLIMIT_DATA`, which a model testing these fixes found | `Compress` treated every error of zstd as a defect | A failed allocation throws `std::bad_alloc` | `CompressionTest.FailedAllocationOfWorkspaceThrows` |
| By the code: `OnDemandTask`, `IndexPreloader` and `HttpServer` waited for a task that never started, and `RunInParallel` returned while items ran | They handled a refused thread, but not an exception | `Runtime::TrySpawn` returns false for both | `RuntimeTest.TrySpawnReturnsFalseAfterFailedAllocation` |
| By the code: every later write waited for `StoreProbe` | It stored its future before it started the task | The reverse order | `CommitExceptionTest.FailedStartOfProbeIsRetried` |
| SIGSEGV at the exit of a node, found by the model that fixed these | `MemoryCache` linked an entry into its queues before the allocation of its index slot, whose failure freed the entry | It allocates first | `MemoryCacheAllocationTest.FailedInsertLeavesNoEntry` |
| `CORRUPT_OBJECT` for intact data | `Decompress` ignored that `ZSTD_DCtx_refPrefix` had failed, and ran without the prefix | It throws `std::bad_alloc` | `CompressionTest.FailedAllocationOfPrefixThrows` |
| `INVALID_ARGUMENT` for a valid body | Every error of simdjson counted as malformed JSON | `OVERLOADED` | `JsonReaderTest.FailedAllocationIsRetryable` |
| A node aborted in a check of `CommitState`, found by a model that reviewed that class | A deferred commit recorded its outcome before the allocation that starts a flush. After the exception, the request waited for it again | The outcome is recorded last | `DeferredCommitTest.FailedAllocationHidesNoSavedCommit` |

Only the allocations of the committing thread were failed one by one, not those of background tasks. In the first such run, one
allocation gave the next write an I/O error. That was not examined.

**Cost:** a queue that closes also refuses the other commits that it has not sent.

## Open: crashes

When `RLIMIT_DATA` fell to 1 MiB three times for 0.1 s during writes, 7 of 40 nodes still crashed: 4 by SIGSEGV inside jemalloc's `malloc`,
apparently in a thread's first call, and 3 by an uncaught `std::bad_alloc` in `TransferLoop`. Longer refusals also crashed simdjson,
`StackReserve` and the crash reporter. Before the last five fixes, a request or the shutdown blocked on a few nodes. By the code,
`DiskCache`, `LeaseRevoker`, `CredentialCache` and `FileStore` still record a task before a `Spawn` that can throw.
No run lost an acknowledged write. `test_data_limit_crashes_node` is an expected failure.

Two attempts used a preloaded library. In both, each thread allocates as soon as it starts, and a `std::new_handler` waits up to 1 s for memory.

| Limit | No handler | Every allocation waits | It waits only if 64 KiB are refused too |
|---|---|---|---|
| 1 MiB, three times for 0.1 s | 4 of 30 nodes crash or block | 0 of 40 | Not run |
| 1 MiB for 2 s | 15 of 20 | Not run | 3 of 20 |
| The node's size plus 4 MiB, for 2 s | 0 of 15; 1,920 commits | 1 of 15; 391 commits | Not run |
| The node's size, for 2 s | 1 of 20; 2,735 commits | Not run | 2 of 20; 1,558 commits |

Neither was kept. They help while a refusal is brief, as in the test. A node that grows to a fixed limit, as in the last two rows, fails
as often and commits less, because a large allocation waits with its locks held.

## A node refuses to start under a low limit

`RLIMIT_AS` and `RLIMIT_DATA` count mappings, mostly stacks of 4 MiB. Under many slow clients, a node mapped 1.7 GiB with
a memory limit of 256 MiB, and 7.6 GiB with 2 GiB. So it now refuses to start below twice its memory limit plus a stack for each request and
for 256 other threads: 2.5 and 13 GiB (`test_low_mapping_limit_refuses_start`). That is an estimate, since only requests have a
limit on their threads. A limit that is lowered later, and `vm.overcommit_memory=2`, remain.

An exit at each failed `operator new` was not built. It could not block, but it would end every node in the last two rows above, where 1 of 35 ends now.
