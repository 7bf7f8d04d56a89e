# Journal

Each file records one design decision: the problem, the options that were tried with their numbers, and what
failed. Entries describe the code of their time, and some of it has been replaced. [docs/](../docs/)
describes the present.

## The cold path

- [round-one-hints.md](round-one-hints.md): What round 1 fetches
- [section-prediction.md](section-prediction.md): Predicting sections
- [section-parts.md](section-parts.md): Sections in parts
- [feed-join-parts.md](feed-join-parts.md): Third rounds and wide first rounds of joins on 200 nodes
- [format-4.md](format-4.md): A boot segment in parts by table
- [encryption.md](encryption.md): Encryption below the formats, in blocks
- [index-preload.md](index-preload.md): Index preload
- [hydration.md](hydration.md): Hydration
- [whole-pages.md](whole-pages.md): The time of a hydrated page
- [transfer-stalls.md](transfer-stalls.md): A stalled transfer is not load
- [hydration-copy.md](hydration-copy.md): The hydration copy of large databases
- [hydration-window.md](hydration-window.md): Congestion control for hydration
- [extension-cold-path.md](extension-cold-path.md): The extension's cold path
- [cold-path-cpu.md](cold-path-cpu.md): CPU of a cold wake
- [steady-tail.md](steady-tail.md): The tail of wakes on a node without load
- [wide-reads.md](wide-reads.md): Statements that read thousands of pages
- [decode-ahead.md](decode-ahead.md): The time after a wide round

## Prefetch

- [prefetch-interpreter.md](prefetch-interpreter.md): Predicting pages by interpreting bytecode
- [application-tail.md](application-tail.md): The slowest first statements
- [plan-by-cost.md](plan-by-cost.md): Planning by cost
- [fetch-policy.md](fetch-policy.md): One fetch policy, and the planner's own CPU time
- [miss-bound.md](miss-bound.md): One bound for unpredicted reads
- [prefetch-fallbacks.md](prefetch-fallbacks.md): Scans, unknown keys, unknown statements and FTS5
- [partial-knowledge.md](partial-knowledge.md): Rows that the join index knows only in part
- [write-prediction.md](write-prediction.md): Two rounds for small writes in aged files
- [stored-columns.md](stored-columns.md): Keeping the values of `STORED` columns, and the indexes of replaced functions
- [virtual-tables.md](virtual-tables.md): Full-text search, R-trees and unplanned reads
- [term-sections.md](term-sections.md): Full-text searches in two rounds
- [unseen-workloads.md](unseen-workloads.md): Two rounds on schemas that the prefetcher was not written for
- [planner-schema.md](planner-schema.md): The planner's schema
- [planner-limits.md](planner-limits.md): Bounding the planner and the join index builder
- [index-advice.md](index-advice.md): A statement's bound, and index advice

## Join index

- [join-index-sections.md](join-index-sections.md): Which sections a join index has
- [key-inference.md](key-inference.md): Finding join columns without their names
- [join-index-encoding.md](join-index-encoding.md): Encoding of join index sections
- [join-index-patches.md](join-index-patches.md): Keeping the join index exact after commits

## Store requests

- [cost-model.md](cost-model.md): One cost model for rounds, bytes and CPU time
- [hedging.md](hedging.md): Hedging: where to spend duplicate requests
- [fetch-priorities.md](fetch-priorities.md): Priorities, congestion and range merging
- [request-budget.md](request-budget.md): A request budget for a throttling store
- [store-transport.md](store-transport.md): The store transport
- [idle-connections.md](idle-connections.md): Ready connections on an idle node
- [connection-pool.md](connection-pool.md): The HTTP client and its connection pool
- [s3-review.md](s3-review.md): Review of S3Store against the AWS documentation
- [azure.md](azure.md): Azure Blob Storage
- [conditional-object.md](conditional-object.md): One class for conditional writes
- [embedded-store.md](embedded-store.md): ETags in the embedded store

## Storage

- [frame-size.md](frame-size.md): Frame size and compression level
- [boot-segment.md](boot-segment.md): Boot segment encoding
- [overflow-layout.md](overflow-layout.md): Overflow pages and the order of trees
- [wide-interior-levels.md](wide-interior-levels.md): Interior levels with wide rows
- [commit-encoding.md](commit-encoding.md): Commit encoding
- [flush-and-compaction.md](flush-and-compaction.md): Flush and compaction
- [incremental-compaction.md](incremental-compaction.md): Compactions that keep parts and join index sections
- [background-work.md](background-work.md): Background work: request depth and isolation
- [full-text-import.md](full-text-import.md): Who decides about a full-text index that differs from its content
- [bulk-paths.md](bulk-paths.md): Import, export and the other commands
- [branch-key-copies.md](branch-key-copies.md): Immutable copies of the branch keys

## Commits and the cluster

- [commit-queue.md](commit-queue.md): Group commit and outcome resolution
- [hot-tenant.md](hot-tenant.md): One hot tenant
- [deferred-commits.md](deferred-commits.md): Shared manifest writes within one request
- [token-limits.md](token-limits.md): Public keys, limited tokens and the audit log
- [interactive-commits.md](interactive-commits.md): Shared manifest writes for interactive transactions
- [statement-outcomes.md](statement-outcomes.md): Statement outcomes
- [request-ids.md](request-ids.md): Request ids and idempotency keys
- [leases.md](leases.md): Leases and failover
- [routing.md](routing.md): Routing by the recorded owner
- [store-outages.md](store-outages.md): A slow or absent store
- [failure-detection.md](failure-detection.md): Failure detection and the slowest writes
- [node-loss.md](node-loss.md): The loss of many nodes
- [second-statement.md](second-statement.md): The second statement of a cold page
- [placement-by-load.md](placement-by-load.md): Placement by load
- [forwarding-and-membership.md](forwarding-and-membership.md): Forwarding and membership
- [retention.md](retention.md): History, the reader grace period and cleanup markers
- [deleted-databases.md](deleted-databases.md): Tokens and cached rows of a deleted database
- [undelete.md](undelete.md): Undelete and purge
- [backup.md](backup.md): Backup to a second store
- [upgrades.md](upgrades.md): Upgrades (running beside 0.1.0 is superseded by the next entry)
- [manifest-fence.md](manifest-fence.md): Fencing earlier releases through the manifest
- [zones.md](zones.md): Zones, and nodes that leave
- [fleet-feed.md](fleet-feed.md): The fleet's change feed
- [row-feed.md](row-feed.md): A database's feed of rows
- [row-feed-rounds.md](row-feed-rounds.md): The rounds of a cold row feed
- [jobs.md](jobs.md): Jobs that nodes execute, and the restore of every database
- [embedded-replicas.md](embedded-replicas.md): The protocols of embedded replicas
- [history-identity.md](history-identity.md): The identity of a history

## Load and isolation

- [admission-control.md](admission-control.md): Admission control
- [herd.md](herd.md): A herd of wakes
- [herd-cpu.md](herd-cpu.md): CPU time of a wake in a herd
- [declined-wakes.md](declined-wakes.md): Declined wakes
- [full-link.md](full-link.md): Hedging while the link is full
- [request-context.md](request-context.md): One context for a request, and one schema cache
- [scan-window.md](scan-window.md): An adaptive limit for the bytes of scans, and the rest of a herd's tail
- [http-threading.md](http-threading.md): HTTP threading, before the event loops
- [event-loops.md](event-loops.md): Event loops, multiplexed peer connections and tenant affinity
- [caches.md](caches.md): Memory and disk caches
- [fetch-memory.md](fetch-memory.md): Memory of fetches and of idle databases
- [node-limits.md](node-limits.md): Node limits
- [top.md](top.md): Finding the tenant that uses the CPUs, and traces
- [tenant-limits.md](tenant-limits.md): Limits on a tenant's request rate and query time
- [idle-streams.md](idle-streams.md): Idle streams
- [sqlite-guard.md](sqlite-guard.md): Bounding SQLite's stack and CPU time
- [crash-containment.md](crash-containment.md): Containing a request that crashes nodes
- [cost-of-isolation.md](cost-of-isolation.md): What truthful replies, exact history and isolation cost
- [request-scope.md](request-scope.md): One scope for queries, history requests and jobs
- [slow-clients.md](slow-clients.md): Memory under many slow clients

## SQLite, clients and commands

- [bundled-sqlite.md](bundled-sqlite.md): Bundling a current SQLite
- [sqlite-versions.md](sqlite-versions.md): Sharing a database between versions of SQLite
- [vfs-commit-hook.md](vfs-commit-hook.md): Where the VFS commits, and the modes that bypass it
- [local-vfs-hooks.md](local-vfs-hooks.md): Hooks in the host's local VFS
- [commit-reservation.md](commit-reservation.md): Reserving a database before a commit whose refusal comes too late
- [extension-processes.md](extension-processes.md): Several processes on the extension
- [sqlite-cache-invalidation.md](sqlite-cache-invalidation.md): Invalidating SQLite's page cache and schema
- [deferred-transactions.md](deferred-transactions.md): Deferred transactions that read before they write
- [websocket.md](websocket.md): WebSocket, Hrana 1 and dumps
- [usage.md](usage.md): Counting and storing usage
- [stream-semantics.md](stream-semantics.md): A stream as a new SQLite connection
- [foreign-keys.md](foreign-keys.md): Foreign keys on nodes and in the CLI
- [sql-tokenizer.md](sql-tokenizer.md): One SQL tokenizer
- [misread-input.md](misread-input.md): Input that SQLite accepts with another meaning
- [migration-directories.md](migration-directories.md): Ordered migrations from a directory
- [cutover.md](cutover.md): Updating a database from a file that is being written
- [catalog.md](catalog.md): Listing millions of databases
- [bulk-commands.md](bulk-commands.md): Resuming a migration across all databases
- [turso-push.md](turso-push.md): Pushes of @tursodatabase/sync

## Tests and the build

- [fault-test.md](fault-test.md): The black-box fault test
- [final-check.md](final-check.md): The independent check of 0.4.0
- [simulator.md](simulator.md): The deterministic simulator
- [simulated-replies.md](simulated-replies.md): Pipelines, sequences and forwarding in the simulator
- [session-test.md](session-test.md): The session test
- [sqlite-compatibility.md](sqlite-compatibility.md): Is it still SQLite?
- [client-compatibility.md](client-compatibility.md): Checking clients, packages and operation
- [fuzzing.md](fuzzing.md): Fuzzing and sanitizers
- [build-time.md](build-time.md): Build time
- [deployment.md](deployment.md): The container image, the Helm chart and the alert rules
- [manual.md](manual.md): The manual, a trial of it, and the facts that its rewrite lost
- [fault-coverage.md](fault-coverage.md): Why the session test and the fault test missed lost data

## Measurement

- [test-rig.md](test-rig.md): The test rig
- [benchmark-method.md](benchmark-method.md): How the benchmark measures
- [baseline.md](baseline.md): The baseline commit
- [mechanisms.md](mechanisms.md): What each mechanism gains, and the runs behind the benchmarks
- [final-measurements.md](final-measurements.md): Version 0.4.0 beside 0.3.0 and `baseline`
- [comparison-with-0.4.0.md](comparison-with-0.4.0.md): Commit 8d3afe7d beside version 0.4.0
- [speed-of-df4b738f.md](speed-of-df4b738f.md): Commit df4b738f beside version 0.4.0, with slower warm lookups
- [fix-costs.md](fix-costs.md): The cost of the fixes since 68d8f78
- [scale.md](scale.md): Running at 2 million tenants and 200 nodes
- [wide-schema-copies.md](wide-schema-copies.md): Copies for steady wakes with over 150 tables
- [starved-machines.md](starved-machines.md): Duplicates on a machine that lacks CPU time
- [where-the-time-goes.md](where-the-time-goes.md): Where the time of a cold first query goes

## Bugs

[bugs/](bugs/README.md) has one file for each bug, indexed by cause.
