# CPU of a cold wake

## Problem

The first end-to-end run had a CPU p99 of 14.8 ms on the query's thread, against a target of 10 ms,
and 17 ms of node CPU for each wake. The machine was shared with compilers.

A profile (`perf record`, cpu-clock, reference workload) gave these shares of node CPU: the libcurl
thread 51%, the query's thread 32%, disk cache writes 7%, and the learned boot hint 4% plus its
upload. `malloc` and `free` were 13% of all, and much of that was the first touch of new memory.

## Attempts

The variants of one table ran at the same time, on 1,500 wakes and 2 nodes, so that they saw the same
load. Each is one run.

| Variant | CPU p99 ms | Node CPU ms a wake |
|---|---|---|
| Before | 19.5 | 13.7 |
| **Disk writes batched and delayed, flat hash maps, no copy of the boot hint** | 12.0 | 12.9 |
| The same, with jemalloc | 13.1 | 12.6 |
| The same, with mimalloc | 12.4 | 12.8 |

| Variant | CPU p99 ms | Node CPU ms a wake |
|---|---|---|
| glibc | 12.3 | 12.9 |
| jemalloc with transparent huge pages | 18.7 | 15.4 |
| glibc with huge pages, 4 arenas and a 16 MiB top pad | 14.9 | 13.2 |

Another allocator was a wrong guess, and huge pages made the tail worse: on a virtual machine the
first touch of 2 MiB stalls one query. A 4 MiB top pad alone, against the `mprotect` calls that were
5% of the query's thread, changed nothing on a quiet machine (8.9 to 9.4 ms, against 8.8 to 9.0).

The profile also showed the prefetcher walking every leaf of a tree for a seek whose section was
still in flight, 12% of the query's thread. It now lists those leaves lazily.

On a quiet machine the result is a CPU p99 of 8.8 to 9.0 ms and 10 ms of node CPU a wake. That p99
is an upper bound for the critical path, since the schema parse and most decompression overlap with
requests in flight.

## Schemas with hundreds of tables

A generated schema with 18 columns and 2 indexes for each table, 700 wakes on 2 nodes, one run:

| Tables | Stock SQLite's schema parse, ms | CPU p99 ms | p50 / p99 ms |
|---|---|---|---|
| 8 | Not measured | 12 | 245 / 295 |
| 300 | 7 | 31 | 236 / 304 |
| 1,000 | 27 | 137 | 268 / 351 |

The schema was parsed twice: by the planner between the rounds, and by the tenant's connection during
round 2. [planner-schema.md](planner-schema.md) removes the first parse.

## Profiles with the present transport

`perf record --call-graph dwarf`, over TLS and without hydration. Shares of node CPU time, in percent.

| Activity | 3 cold wakes a second on a node | 110 on one core | 130 preloaded on one core |
|---|---|---|---|
| Requests: signing, system calls, headers and callbacks | 32 | 23 | 22 |
| Bodies: socket reads, decryption and page faults | 11 | 12 | 11 |
| TLS handshakes | 12 | 0 | 2 |
| Planner, with its connection | 5 | 20 | 16 |
| SQLite: schema, statement and page decoding | 7 | 22 | 19 |
| Opening and closing sessions | Under 1 | 6 | 5 |
| Learning and disk cache writes, without the upload | 7 | 0 | 0 |
| Reading the process's memory size | 3 | Under 1 | Under 1 |

On a busy core, `malloc` and `free` are 18% of all, and no other function outside the kernel's scheduler and
the cipher has 3%. The same wake costs 6 ms there and 16 to 20 ms on a nearly idle node, which sends three
times the requests, wakes a thread for each reply, and divides its periodic work among fewer wakes.

Four small changes followed. Each is below the noise of a run, so its gain is its share of the profile.

| Change | Share |
|---|---|
| XXH3 selects AVX2 or AVX-512 at run time: 45 to 61 GB/s instead of 4 to 12 | 3% with hydration |
| A `Date` header is parsed once | 1.3% |
| The boot hint is encoded into a buffer of its final size | 0.8% |
| If the manifest arrives first, the plan precedes SQLite's schema parse instead of following the first miss | None, but round 2 starts earlier |

Other allocators were preloaded at 130 wakes a second on one core. Most of the time of `malloc` is
probably cache misses, which move to the callers.

| Allocator | CPU a wake, ms | p99, ms | Peak MB |
|---|---|---|---|
| glibc, three runs | 6.0 to 6.3 | 327 to 350 | 1,456 to 1,505 |
| glibc with huge pages | 6.2 | 394 | 1,456 |
| jemalloc | 5.7 | 322 | 1,691 |
| jemalloc with huge pages | 6.5 | 1,370, with refusals | 1,751 |
| tcmalloc | 6.0 | 335 | 1,541 |
| mimalloc | 6.1 | 387 | 1,906 |

Sharing compiled programs among tenants would save about an eighth. It was rejected: a program depends on
the tenant's statistics, which are equal only among the forks of a benchmark.
