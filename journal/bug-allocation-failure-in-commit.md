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

Only the allocations of the committing thread were failed one by one, not those of background tasks. In the first such run, one
allocation gave the next write an I/O error. That was not examined.

**Cost:** a queue that closes also refuses the other commits that it has not sent.

**Open:** with the fix of `Compress`, 14 of 40 nodes still crashed when `RLIMIT_DATA` fell to 1 MiB during writes: 10 by SIGSEGV inside jemalloc's
`malloc`, and 4 by an uncaught `std::bad_alloc` in the HTTP thread. A few writes got `CORRUPT_OBJECT` or `INVALID_ARGUMENT`. No run lost or
repeated a write. No fix was tried. `test_data_limit_crashes_node` is an expected failure. By the code, `StoreProbe`, `OnDemandTask` and
`IndexPreloader` also record a task before the allocation that starts it.
