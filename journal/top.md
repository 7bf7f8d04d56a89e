# Finding the tenant that uses the CPUs

## Problem

Metrics have no label for the database, since millions of series are unaffordable, and `coldpage queries` shows only the
present instant. A warm lookup takes about 22 µs, so the accounting had a budget of 2%, and no further node-wide lock.

## Design

| Choice | Alternative | Why |
|---|---|---|
| Space-Saving with evictions in batches: a table grows to 1,024 keys, and then keeps the 128 highest of each metric | A heap for each metric; Count-Min | One lookup serves all four orders, and a histogram needs an entry to live in. The error of a sum is at most 1/129 of the node's total. |
| A buffer of 128 samples for each CPU, flushed under one mutex | A sketch for each thread or CPU | A node can have thousands of threads. This way the tables' size does not depend on the CPU count. |
| Slices of 10 s | Exponential decay | The report has exact counts of a stated window, and histograms merge. |
| The executing node records | The entry node | A forwarded request counts once, where its CPU time is. The latency lacks the hop. |
| A sample every 100 ms of a running request | Only at its end | One query of ten minutes is the typical noisy tenant. |
| A majority vote for each statement names its main database | Keys of (database, statement) | With those, a statement that is expensive on all tenants would never rank. |

The alternatives were not built. Evictions rank by upper bounds, which include what a key can have lost before its
insertion; the report shows the lower bounds. A percentile has no such bound: a database that was evicted and returns has
the p99 of its later requests. A node sends its 128 highest entries, so a merged sum can lack that share of other nodes.

## Cost

On a shared machine with a load average of 30 to 60 on 32 CPUs, where a lookup took about 39 µs. It has no instruction
counter.

```sh
coldpage-bench warm-reads WORKLOAD --class point_id --node-cpus 1 --client-threads 2 --duration-s 3 --profile instant --queries 20
```

| Build, alternating | µs of CPU time for a lookup |
|---|---|
| Before | 37.0, 41.1, 39.8 |
| With the profile, the limits, and tracing off | 36.9, 37.8, 41.4 |

The noise exceeds the effect. In a `perf` profile of that run, the new functions had 1.0% of the node's samples. Their
two clock reads, two checksums and uncontended mutexes add an estimated 0.6%.

`LoadProfile::RecordSample` alone, in a loop of a million samples, three runs each:

| Stream | ns for a sample |
|---|---|
| 16 databases, one statement | 158 to 166 |
| 2,000 databases, uniformly | 314 to 351 |
| 2 million databases, uniformly | 375 to 394 |
| 16 databases, and a new literal in each statement | 738 to 806 |

The last case computes a fingerprint for each statement, which SQLite must also prepare. A statement above 4 KiB is
identified by its text up to the first value, so that a bulk insert is not tokenized again.

## Traces

The spans are OTLP/HTTP, encoded with the protobuf-lite that is already linked; the C++ SDK would add gRPC and Abseil.
The queue holds serialized spans, so its limit is in bytes. `opentelemetry-proto` 1.45.1 decoded the exports of a
forwarded cold query and of a failed one with no unknown field. No real collector was tested.

The first version followed OpenTelemetry's default and traced every request without a `traceparent`. That took a warm
lookup from 40.8, 40.3 and 39.7 µs to 57.1, 51.2 and 56.7 µs. A default ratio would show nothing on a quiet node, so a
node now starts at most 100 traces a second.
