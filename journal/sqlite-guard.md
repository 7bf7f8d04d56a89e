# Bounding SQLite's stack and CPU time

## Decision

One mechanism bounds both: a call into SQLite is left with `siglongjmp`, and its connection is never
run again. The connection's memory and files are released from lists that the allocator and `xOpen`
keep. No SQL function is replaced, so results and plans are SQLite's own. The code is in
`src/sqlite_guard`. It replaces entries of the `sqlite3_api` table in the `coldpage` executable, and so
covers requests, the planner, the join index builder, import and the CLI. The extension leaves its
host's SQLite alone.

- **Stack.** The lowest quarter of each thread's stack is protected. A fault there starts the jump.
- **CPU time.** A timer checks each request every 50 ms. If the request should have stopped and its
  thread has used 5 ms more, the thread gets `SIGURG`. Ordinary statements still end through the
  progress handler.
- **Waits.** The same timer sets the thread's `StopFlag`. That ends a wait for the writer lock, the
  planner's interpreter and loops over named parameters, and the next file read or lock jumps.
- **Signal masks.** Workers block every signal except those of faults, from their first instruction.
  The guard unblocks `SIGSEGV` and `SIGURG` on any thread that calls SQLite, and the executable clears
  the mask that it inherits.

### Why the jump is safe

| State | Argument |
|---|---|
| The connection's data structures | They can be inconsistent, and are freed without being read. |
| SQLite's process-wide state | It changes only under a mutex. Hooks count the held mutexes, and there is no jump while one is held. Blocks allocated under a mutex belong to no connection. |
| Destructors and locks of Coldpage and libc | The handler unwinds the stack, and jumps only if every discarded frame is SQLite's, or a function such as `memcmp` that SQLite called directly. A new callback needs no annotation. This is why SQLite must be a shared library. |
| The transaction | A commit is saved inside one VFS call, which is never left. Closing the files discards everything else. |

Where the jump is not safe, the handler records the request, and the next allocation, authorizer call,
file read, write or lock jumps. After a fault it also unprotects one more page, so that a callback at the
limit runs to its end.

`sqlite_guard_test` abandons 1,000 transactions at arbitrary instructions on two threads, also under
ASan and TSan. After each, no byte is allocated, and the file is intact with a consistent balance.

## Problem

42 statements were run in the `sqlite3` shell of 3.53.4, with an 8 MiB stack, 2 GB of address space and
12 s each.

| Result | Statements |
|---|---|
| Stack overflow | Two kinds of CTE chains; 300 views with 900 terms each; `ALTER TABLE RENAME` over those views; a chain of generated columns |
| Still running after 12 s | `LIKE`, `GLOB`, `instr`, `replace`, `trim`, `unhex`, `json_patch`, `geopoly_overlap`; `snippet` of FTS4 and FTS5; `NEAR` with ranking; compiling 240,000 named parameters or 1,999 window functions; loops over large `randomblob` or long `datetime` calls |
| Out of memory | Two exponential expansions of 60 CTEs; 900 large `printf` results |
| Refused by SQLite itself | Deep triggers, cascades, upserts, JSONB, JSON paths and FTS expressions |

## Options

| Option | Result |
|---|---|
| Interruptible or linear replacements of functions | Not built. They reach neither the parser nor FTS, each must match SQLite on invalid UTF-8, and replacing `like` turns off its index optimization. |
| Refusing calls by the product of their argument lengths | Not built. It needs the same replacements, and refuses long inputs that are fast in practice. |
| A patched SQLite with more interrupt checks | Not built. The list of loops would be as incomplete as any, and must be redone for each release. |
| A process for each connection | Not built. It would contain memory errors too, but every page read would cross a process boundary. |
| A depth check in the allocator and authorizer alone | Not built. It keeps the connection usable, but SQLite's tree walks allocate nothing, so no fixed reserve can be proved to be enough. |
| Marking each callback instead of unwinding | Not built. One forgotten callback would make the jump unsafe. |
| Abandonment | Chosen. It costs the stream, as a timeout already did. |

## Measurements

On a node with `--query-timeout 3s`, the slow statements above, a sort, `integrity_check` and
`rtreecheck` reached the memory limit or were answered 3 to 141 ms after the timeout, on a busy machine.

Instructions in `QueryRunner::RunQuery` for one request, by callgrind, as the mean of 200. Both builds
use SQLite 3.53.4, and the earlier one has only the accounting allocator.

| Request | Before | First version of the guard |
|---|---|---|
| Point lookup, including the first, cold request | 125,543 | 124,109 |
| A join that is compiled each time | 144,229 | 148,631 |
| 1,000 rows of 4 columns | 3,694,835 | 3,661,899 |
| `LIKE` and `GROUP BY` over 2,000 rows | 2,065,068 | 2,063,943 |

Compiling was 3% slower because of the block lists: an allocation and its release took 485 instructions
instead of 430, `malloc` included. Charging each connection in steps of 4 KiB then reduced that to 396.

Each memory block has a header of 32 bytes, which counts against the memory limits.

### Statements that outlived their timeout

94 deep, wide or slow requests ran cold on a node with `--query-timeout 2s`, with SQLite 3.53.4 and
3.54.1. Their schemas also went through import and upload, and the short statements through the CLI.
None crashed a process. Each figure is from one run on a busy machine.

| Statement | Timeout | Answered before `StopFlag` | With it |
|---|---|---|---|
| FTS4 with 30,000 separators, searched for each row of a join | 2 s | Not within 10 s | Within 3 s |
| `describe` with 12,000 named parameters and `?250000` | 2 s | 7.0 s | 2.02 s |
| Five scans that wait for each page (`--prefetch off`, reference store) | 0.5 s | 1.3 to 1.6 s | 0.5 to 0.6 s |

A pipeline that repeats one stored text 60,000 times (48 MB of SQL) is answered 0.6 to 1.0 s late.

Signalling blocked threads too would need no flag, but it would not end a wait for a lock, and it would
abandon statements just after their commit. It was not built.

## What failed

- Threads inherited their signal masks. The transfer threads blocked all signals, and start pool threads
  during a cold scan. On those, any statement with over 128 KiB of stack killed the node, and no long
  instruction could be stopped. No test saw it, since none had scanned first. The tests of the guard and
  the limits now have the marker `after_cold_scans`.
- In the extension, pool threads inherited the host's mask, and so took signals that the host blocked
  later for `sigwait`.
- The handler first restored the signal mask and then jumped. Under ASan a jump takes longer than the
  test's interval between signals, and nested handlers crashed it. The target now restores the mask.
- The authorizer was assumed to see every function call. It does not see expressions that SQLite reads
  from a schema, and `SQLITE_DIRECTONLY` does not apply to the temporary schema. So `fts3_tokenizer`,
  which accepts a pointer, ran from a `CHECK` added by `ALTER TABLE`. The sandbox now replaces it. The
  functions and modules that 3.53.4 adds to 3.40.1 (JSONB, percentiles, Geopoly, FTS5 locales, text
  functions) keep to their connection, and it adds no pragma.
