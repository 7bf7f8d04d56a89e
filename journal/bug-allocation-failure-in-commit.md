# A failed allocation during a commit

**Found by:** a model that read the code suspected the first fault. The model that checked it failed each of the 146 calls of
`operator new` in one commit of the extension, and found the others. They need a real `std::bad_alloc`, as under `RLIMIT_AS`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `SQLITE_NOMEM`, which a node reports as `OVERLOADED`, for a commit that the next write saved | The VFS mapped every exception to a refusal | Once the commit may be queued, an exception is an unknown outcome | `RefusedCommitTest.ExceptionAfterEnqueueIsNoRefusal` |
| SIGSEGV in the next write | An exception in a constructor of `SharedContent` skipped its destructor, so the borrowed log records were freed | The constructors delegate | `SharedContentTest.FailedAllocationKeepsRecordsOfBase` |
| The next write blocks | By the code, `StartPublisherLocked` and `TaskGroup::Spawn` count a task before the allocation that starts it | Open, not tried | None |

After one further allocation, the next write got one I/O error. That was not examined.

**Cost:** none.
