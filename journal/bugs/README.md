# Bugs

Each file records one bug: who found it, how it showed, its cause, its fix, the fix's cost and its tests.
The index groups them by cause. The grouping is model-labelled, and a bug with several causes is listed once.

## An earlier release ran beside this one

- [drained-job-fails-on-previous-release.md](drained-job-fails-on-previous-release.md): A drained job failed on a node of 0.4.0
- [finalization.md](finalization.md): A finalization missed a restarted node, or misreported its write
- [key-forwarded-to-previous-release.md](key-forwarded-to-previous-release.md): A write with an idempotency key reached a node of the previous release
- [old-backup-removed-marked-key.md](old-backup-removed-marked-key.md): A backup run of 0.4.0 removed a key that was only marked
- [old-node-final-error.md](old-node-final-error.md): A node of 0.3.0 gives errors that are not final, and ignores `?version=` (open)
- [old-node-repeats-key.md](old-node-repeats-key.md): A node of the previous release committed a saved idempotency key again
- [old-release-ignores-settings.md](old-release-ignores-settings.md): The previous release ignored settings
- [paused-old-node-outlasted-finalization.md](paused-old-node-outlasted-finalization.md): A paused node of 0.3.0 wrote after the finalization
- [previous-release-selects-unsettled-time.md](previous-release-selects-unsettled-time.md): A node of a23bdae exported two versions for one time
- [upgrade-starves-writes.md](upgrade-starves-writes.md): Streams on a node of a23bdae starved the writes of an upgraded node

## Versions of SQLite compute different values

- [application-index-check.md](application-index-check.md): The index check misjudged the application's functions and collations
- [case-function-misdetected.md](case-function-misdetected.md): A version difference was taken for a replaced `lower` or `upper`
- [collated-column-refuses-import.md](collated-column-refuses-import.md): Import refused a table whose first column has the application's collation
- [computed-index-not-classified.md](computed-index-not-classified.md): Some version-dependent indexes were never checked
- [derived-stored-value-rewritten.md](derived-stored-value-rewritten.md): A STORED value that is derived from nested JSON was rewritten
- [drop-with-stale-index.md](drop-with-stale-index.md): DROP TABLE used an unchecked index
- [empty-partial-index-copied.md](empty-partial-index-copied.md): A copy from a table with an empty partial index kept the index version
- [export-advice-leaves-wrong-index.md](export-advice-leaves-wrong-index.md): An application that followed the export's warning kept a wrong index
- [export-for-older-sqlite.md](export-for-older-sqlite.md): An older SQLite misreads the indexes of an exported file (partly open)
- [full-text-of-dates.md](full-text-of-dates.md): Import ignored a full-text index of formatted dates
- [full-text-real-numbers.md](full-text-real-numbers.md): A full-text index of real numbers went stale after its import
- [function-replaced-after-index-read.md](function-replaced-after-index-read.md): A function that was replaced after an index read kept the index version
- [import-accepts-differences.md](import-accepts-differences.md): Import stored files with which nodes give other answers (partly open)
- [index-check-omissions.md](index-check-omissions.md): The check and the repair of computed indexes omitted cases
- [index-version-unproven.md](index-version-unproven.md): The header named a SQLite version that had not computed every index entry
- [nested-json-subtype.md](nested-json-subtype.md): SQLite 3.54.1 turns a subquery's JSON into a string
- [read-commits-index-repair.md](read-commits-index-repair.md): A query committed an index repair that changed values or broke other readers
- [read-error-disables-recomputation.md](read-error-disables-recomputation.md): A read's failed index repair disabled the recomputation
- [recomputation-changes-parent.md](recomputation-changes-parent.md): A recomputation gave a child row another parent
- [recomputation-exceeds-query-timeout.md](recomputation-exceeds-query-timeout.md): A recomputation that exceeds `--query-timeout` blocks writes
- [recomputation-quotes-nested-json.md](recomputation-quotes-nested-json.md): The recomputation of a STORED column quotes its row's nested JSON
- [recomputation-refusals.md](recomputation-refusals.md): The recomputation of a `STORED` column refused valid files
- [recomputation-rewrites-indexes.md](recomputation-rewrites-indexes.md): The recomputation of a `STORED` column rewrote the application's indexes
- [recreated-index-skips-stored-check.md](recreated-index-skips-stored-check.md): A re-created index skipped the check of its STORED column
- [text-function-version-difference.md](text-function-version-difference.md): A version difference of `substr` or `replace` counted as a replaced function
- [update-corrupts-stored-json-index.md](update-corrupts-stored-json-index.md): An UPDATE corrupts the index of a STORED JSON column
- [write-before-recomputation.md](write-before-recomputation.md): A write committed before stale `STORED` columns were recomputed

## A backup or recovery acted without proof

- [finalization-leaves-feed-in-backup.md](finalization-leaves-feed-in-backup.md): An interrupted finalization left a change feed in a backup
- [backup-accepts-rolled-back-source.md](backup-accepts-rolled-back-source.md): A backup followed a source that was rolled back
- [backup-as-a-store.md](backup-as-a-store.md): A backup did not behave as a complete store
- [backup-deletion-races.md](backup-deletion-races.md): Objects in a backup were deleted while they were needed
- [backup-of-damaged-history.md](backup-of-damaged-history.md): Damaged history stopped all backups of a database
- [backup-run-revokes-tokens.md](backup-run-revokes-tokens.md): A backup run into a served store made restarted nodes refuse all tokens
- [documented-recoveries.md](documented-recoveries.md): Documented recoveries and commands failed after an ordinary event
- [recovered-store-counts-as-backup.md](recovered-store-counts-as-backup.md): The idle databases of a recovered store counted as a backup's
- [resume-repeats-separate-restore.md](resume-repeats-separate-restore.md): A resumed restore rolled back a database that had been restored separately
- [backup-trusts-names.md](backup-trusts-names.md): A backup trusted keys, times and single replies
- [forced-backup-refuses-new-objects.md](forced-backup-refuses-new-objects.md): A forced backup refused objects that its destination never had
- [lost-name-without-objects.md](lost-name-without-objects.md): A lost name without objects cannot be told from an unused one
- [recovery-loses-backup-label.md](recovery-loses-backup-label.md): A recovery erased versions that only the backup had
- [recreated-change-log.md](recreated-change-log.md): A recreated change log continued the lost one
- [restarted-manifest.md](restarted-manifest.md): A lost manifest restarted at version 1
- [undo-skips-database.md](undo-skips-database.md): An undo skipped databases silently

## Deletion or cleanup raced with another process

- [cleanup-backlog.md](cleanup-backlog.md): Repeated cleanups delayed those of other databases
- [command-uploads-after-purge.md](command-uploads-after-purge.md): An interrupted command stored purged rows again
- [deleted-row-stays-stored.md](deleted-row-stays-stored.md): A deleted row's bytes outlasted its version, `compact` and `gc`
- [delete-of-unfinished-import.md](delete-of-unfinished-import.md): An update undid the delete of its unfinished import
- [erasure-steps-leave-rows.md](erasure-steps-leave-rows.md): The steps that erase a row could leave it, and `gc` took a backup's copies over
- [history-read-waits-for-format.md](history-read-waits-for-format.md): An owner's feeds and pulls waited for `format` during an outage
- [former-owner-compacts-deleted-version.md](former-owner-compacts-deleted-version.md): A former owner compacted a deleted version
- [gc-window-erases-other-databases.md](gc-window-erases-other-databases.md): The restore window of `gc NAME` expired other databases
- [idle-database-keeps-expired-version.md](idle-database-keeps-expired-version.md): The last versions of an idle database never expired
- [irreversible-delete.md](irreversible-delete.md): A plain delete or a repeated purge destroyed recoverable data
- [killed-fork-keeps-purged-rows.md](killed-fork-keeps-purged-rows.md): A killed fork kept purged rows in the embedded store
- [late-cleanup-after-command.md](late-cleanup-after-command.md): A delete by a command ignored the nodes' shorter retention
- [late-upload-after-purge.md](late-upload-after-purge.md): An upload appeared after its database's purge
- [long-fork-loses-objects.md](long-fork-loses-objects.md): Cleanup deleted the objects of a long fork
- [missing-cleanup-markers.md](missing-cleanup-markers.md): Garbage had no cleanup marker
- [open-waits-for-deletion-log.md](open-waits-for-deletion-log.md): A first open waited for a failing deletion log
- [purge-misses-node-caches.md](purge-misses-node-caches.md): A purge left rows on a node
- [purge-scope.md](purge-scope.md): A purge did not name retired nodes, or reach the extension's cache
- [purged-hint-under-reused-name.md](purged-hint-under-reused-name.md): An import stored purged rows under a reused name
- [repeated-delete-damages-backup.md](repeated-delete-damages-backup.md): A repeated DELETE removed an object from a forced backup (partly open)
- [restore-window-of-commands.md](restore-window-of-commands.md): Commands ignored the nodes' restore window
- [shared-grace-period.md](shared-grace-period.md): A late compaction left readers no grace period
- [verify-reports-expired-object.md](verify-reports-expired-object.md): verify reported an object that a cleanup had removed

## An import or export misjudged its file

- [export-changes-owner.md](export-changes-owner.md): An export by another user changed the file's owner
- [export-forgets-lost-ids.md](export-forgets-lost-ids.md): A migration ran twice after an export and import
- [export-removes-wal.md](export-removes-wal.md): A failed export removed the old file's WAL
- [fenced-long-import.md](fenced-long-import.md): Nodes fenced every long import
- [import-accepts-truncated-file.md](import-accepts-truncated-file.md): A truncated file with a WAL or hot journal was imported
- [import-compares-sample.md](import-compares-sample.md): A different file counted as already imported
- [import-forgets-path.md](import-forgets-path.md): A directory pass overwrote a database that had been replaced from another path
- [import-ignores-damage.md](import-ignores-damage.md): Import did not notice that its file was already damaged
- [import-ignores-wal-index.md](import-ignores-wal-index.md): An import of a live WAL file differed from the file
- [import-locks-growing-file.md](import-locks-growing-file.md): A growing file was locked during its upload
- [import-of-open-file.md](import-of-open-file.md): The C API's import of an open file failed or differed
- [import-of-replaced-file.md](import-of-replaced-file.md): An import mixed a replaced file with its successor's WAL
- [import-splits-linked-file.md](import-splits-linked-file.md): One file with two names became two databases
- [killed-writer-rows-imported.md](killed-writer-rows-imported.md): An import stored the uncommitted pages of a killed writer
- [late-update-after-last-pass.md](late-update-after-last-pass.md): An earlier update published older rows after the last pass
- [link-cycle-fails-directory-import.md](link-cycle-fails-directory-import.md): A cycle of symbolic links failed a whole directory import
- [listing-includes-journals.md](listing-includes-journals.md): A journal failed a directory pass
- [overlapping-updates-fail.md](overlapping-updates-fail.md): Overlapping updates exhausted their attempts
- [repeated-update-refused.md](repeated-update-refused.md): Repeated passes made the last pass of a cutover fail
- [result-file-rowid.md](result-file-rowid.md): `--into` refused a column named `rowid`
- [terminated-import-leaves-copy.md](terminated-import-leaves-copy.md): A terminated import left a tenant's copy in TMPDIR
- [transfer-releases-host-locks.md](transfer-releases-host-locks.md): The C API released its host's file locks
- [update-skipped-by-metadata.md](update-skipped-by-metadata.md): A pass that skipped a file fenced no earlier pass

## A migration, script or dump was misread

- [baseline-advice-for-failed-migration.md](baseline-advice-for-failed-migration.md): The advice to use `--baseline` skipped a failed migration
- [baseline-marks-database-without-tables.md](baseline-marks-database-without-tables.md): `--baseline` marked a database without tables
- [command-exit-codes.md](command-exit-codes.md): Exit codes misstated what was saved
- [drizzle-breakpoint.md](drizzle-breakpoint.md): Drizzle's breakpoint ended no statement
- [drizzle-foreign-keys.md](drizzle-foreign-keys.md): A Drizzle migration deleted rows that drizzle-kit keeps
- [drizzle-kit-column-changes.md](drizzle-kit-column-changes.md): drizzle-kit's push did not change a column
- [drizzle-push-drops-writes.md](drizzle-push-drops-writes.md): drizzle-kit's `push` dropped other clients' writes
- [dump-does-not-load.md](dump-does-not-load.md): A dump failed, did not load, or loaded as another database
- [job-input-misread.md](job-input-misread.md): A job's input was misread
- [lease-loss-truncates-dump.md](lease-loss-truncates-dump.md): A lease loss truncated a running dump
- [migration-directives.md](migration-directives.md): A migration ignored other tools' directives
- [migration-file-names.md](migration-file-names.md): File names selected or ordered the wrong migrations
- [migration-history-gaps.md](migration-history-gaps.md): Two checks of the migration history could be bypassed
- [migration-id-copies.md](migration-id-copies.md): An UPDATE of sqlite_sequence blocked later migrations
- [migration-other-tool.md](migration-other-tool.md): Migrations of another tool ran again
- [migration-pragma-in-transaction.md](migration-pragma-in-transaction.md): A pragma inside a migration file's transaction deleted child rows
- [migration-sections.md](migration-sections.md): Down sections ran, and comments cut up sections
- [rebuild-cascades.md](rebuild-cascades.md): A table rebuild deleted child rows, or committed orphans
- [rebuild-restores-kept-rows.md](rebuild-restores-kept-rows.md): A rebuild restored child rows that `DROP TABLE` had kept
- [renamed-migration-table.md](renamed-migration-table.md): A file ran twice beside a migration table with a custom name
- [rollback-refuses-applied-migration.md](rollback-refuses-applied-migration.md): After a rollback, release a23bdae refuses a migration that is already applied
- [script-input.md](script-input.md): A truncated or invalid script ran in part
- [script-output.md](script-output.md): Commands lost their rows and continued
- [second-migration-tool.md](second-migration-tool.md): A file that another tool had applied ran again
- [unrecorded-script.md](unrecorded-script.md): A script that changed nothing ran again later
- [untrusted-migration-records.md](untrusted-migration-records.md): A tenant's migration records crashed or repeated the fleet's migration

## A request's outcome was not final

- [applied-commit-with-501.md](applied-commit-with-501.md): A commit that was applied and answered with HTTP 501 was reported as failed
- [bulk-command-skips-lost-database.md](bulk-command-skips-lost-database.md): Bulk commands skipped a lost database, or listed one twice
- [gc-exit-code-after-expiry.md](gc-exit-code-after-expiry.md): `gc` exited with 4 after an irreversible expiry
- [half-closed-request.md](half-closed-request.md): A half-closed request had an unknown outcome through another node
- [held-stream-gets-fenced.md](held-stream-gets-fenced.md): A held stream got `FENCED` instead of `STREAM_EXPIRED`
- [idempotency-body-hash.md](idempotency-body-hash.md): A reused idempotency key got another body's success
- [job-commit-point.md](job-commit-point.md): A refused job ran, and a running job never started
- [job-forgets-owner.md](job-forgets-owner.md): A job stalled on databases whose owner was not their placement node
- [key-bypasses-quarantine.md](key-bypasses-quarantine.md): A write with an idempotency key crashed nodes despite a quarantine
- [key-commits-after-empty-success.md](key-commits-after-empty-success.md): A delayed write committed after its repetition had changed nothing
- [key-outcome-not-final.md](key-outcome-not-final.md): A reply about an idempotency key was not final
- [limits-of-promises.md](limits-of-promises.md): Five limits of the promises had no test (open)
- [long-first-request-expires.md](long-first-request-expires.md): The id of a long first request expired
- [queued-commit-waits-twice.md](queued-commit-waits-twice.md): A commit behind a stalled write failed after 40 s
- [read-with-committed-key.md](read-with-committed-key.md): A read on a held stream did not ignore its idempotency key
- [repeated-key-skips-running-request.md](repeated-key-skips-running-request.md): The repetition of a key got a definite error while the first request still ran
- [repeated-key-waits-for-idle-transaction.md](repeated-key-waits-for-idle-transaction.md): A repeated key waited for the whole idle timeout of a transaction
- [restore-run-without-record.md](restore-run-without-record.md): The resumption and undo of `restore --all` discarded other commits
- [result-file-column-limit.md](result-file-column-limit.md): One tenant's columns failed `--into` for all later databases
- [resume-restores-unreadable-database.md](resume-restores-unreadable-database.md): A resumed restore rolled back a database that its run could not read
- [resumed-admin-request.md](resumed-admin-request.md): A resumed node applied an admin request again
- [saved-cursor-reports-unavailable.md](saved-cursor-reports-unavailable.md): A saved cursor batch reported `UNAVAILABLE`
- [saved-position-omits-errors.md](saved-position-omits-errors.md): A reply omitted that a statement had failed, or that a failed one had saved rows
- [stopped-job-commits-later.md](stopped-job-commits-later.md): A cancelled job committed later, and reported nothing

## A client and a node disagreed about a stream

- [aborted-reply-looks-complete.md](aborted-reply-looks-complete.md): An aborted streamed reply looked complete
- [blocked-write-status.md](blocked-write-status.md): A blocked write has status 500 (as documented)
- [commit-after-failed-write.md](commit-after-failed-write.md): A request committed after one of its writes had failed
- [commit-after-undetected-rollback.md](commit-after-undetected-rollback.md): `COMMIT` succeeded after an automatic rollback
- [declined-wake-strands-stream.md](declined-wake-strands-stream.md): A declined wake left a stream on a node that could not write
- [describe-takes-snapshot.md](describe-takes-snapshot.md): The snapshot of a `describe` depended on the pooled connection
- [float-argument-digits.md](float-argument-digits.md): A long float argument was stored as another number
- [forwarded-disconnect.md](forwarded-disconnect.md): A forwarded write continued for 2 s after its client disconnected
- [go-driver-transactions.md](go-driver-transactions.md): libSQL's Go driver lost and repeated writes
- [http-request-framing.md](http-request-framing.md): A node relied on Beast for the limits and framing of a request
- [ignored-request-options.md](ignored-request-options.md): Nodes ignored query parameters and a client's encryption key
- [migrate-unhandled-rejection.md](migrate-unhandled-rejection.md): An interrupted migrate() terminated the application
- [moved-stream-loses-stored-sql.md](moved-stream-loses-stored-sql.md): A stream lost its stored SQL when its node lost the store
- [native-begin-in-cursor.md](native-begin-in-cursor.md): The native libsql package misses a BEGIN in get() or all()
- [native-client-changes-statements.md](native-client-changes-statements.md): The native libsql package changed the meaning of statements
- [native-client-closes-transaction.md](native-client-closes-transaction.md): The native libsql package split transactions
- [native-transaction-outlives-entry-node.md](native-transaction-outlives-entry-node.md): A native client's transaction outlived its entry node
- [negative-rows-read.md](negative-rows-read.md): A query could set its own `rows_read`
- [null-baton-in-transaction.md](null-baton-in-transaction.md): An interrupted transaction ended with a null baton
- [past-version-stream.md](past-version-stream.md): A past version's stream returned current rows
- [pooled-connection-state.md](pooled-connection-state.md): A pooled connection answered from an earlier stream's state
- [refusal-resets-stream-state.md](refusal-resets-stream-state.md): A refusal silently reset a connection's settings
- [reply-forms.md](reply-forms.md): Replies that misled their clients
- [serverless-compat-layer.md](serverless-compat-layer.md): The serverless driver's compatibility layer saved and returned wrong data
- [serverless-request-form.md](serverless-request-form.md): The serverless driver was recognized too widely, and too narrowly
- [serverless-transaction-partly-saved.md](serverless-transaction-partly-saved.md): Turso's serverless driver saved the rest of a failed transaction (partly open)
- [stream-open-after-http-error.md](stream-open-after-http-error.md): A transaction stayed open after an HTTP error
- [websocket-thread-stall.md](websocket-thread-stall.md): One tenant stalled all WebSockets of a node

## An error was ignored or replaced

- [abandoned-read-counts-twice.md](abandoned-read-counts-twice.md): An abandoned read counted twice
- [failed-requests-miscounted.md](failed-requests-miscounted.md): Metrics, alerts, the slow log and `top` miscounted requests
- [unfinished-finalization-exit-code.md](unfinished-finalization-exit-code.md): An unfinished finalization reported that nothing was saved
- [allocation-failure-in-commit.md](allocation-failure-in-commit.md): A failed allocation during a commit
- [bulk-command-omits-lost-database.md](bulk-command-omits-lost-database.md): Bulk commands hid a database whose manifest was lost
- [empty-commit-after-refused-writes.md](empty-commit-after-refused-writes.md): COMMIT succeeded after its transaction's writes were refused
- [failed-schema-check.md](failed-schema-check.md): The extension reported an outdated schema when its lock failed
- [failed-schema-load-code.md](failed-schema-load-code.md): A failed schema load was reported as `SQLITE_SCHEMA`
- [failed-statement-commits-partial-rows.md](failed-statement-commits-partial-rows.md): A limited token's failed statement committed its earlier rows
- [fts5-totals-after-refused-allocation.md](fts5-totals-after-refused-allocation.md): A node saved zeroed FTS5 totals after a refused allocation
- [function-list-allocation.md](function-list-allocation.md): A saved commit returned SQLITE_NOMEM
- [ignored-read-failure.md](ignored-read-failure.md): SQLite ignored a failed page read
- [ignored-statement-failure.md](ignored-statement-failure.md): On a node, a statement succeeded after a refused allocation or an interruption
- [late-commit-refusal.md](late-commit-refusal.md): A refusal came after a returned row or a committed local file (partly open)
- [malformed-schema-blocks-repair.md](malformed-schema-blocks-repair.md): A malformed schema could not be repaired
- [no-such-table-after-refused-commit.md](no-such-table-after-refused-commit.md): `no such table` after a refused commit
- [refused-commit-continues.md](refused-commit-continues.md): The extension's refused commits left changes behind
- [removed-temporary-directory.md](removed-temporary-directory.md): Emptying a node's cache directory failed large sorts and writes
- [rtree-connect-ignores-error.md](rtree-connect-ignores-error.md): An R-tree lost acknowledged writes after an error during its connect
- [rtree-read-error-reported-as-corruption.md](rtree-read-error-reported-as-corruption.md): The extension reported a store error in an R-tree scan as corruption
- [table-list-after-store-error.md](table-list-after-store-error.md): `PRAGMA table_list` reports no columns after a store error
- [unreadable-manifest.md](unreadable-manifest.md): One unreadable manifest stopped a bulk command

## The extension shares a process with its host

- [backup-has-no-statement.md](backup-has-no-statement.md): Two of the VFS's checks assumed a statement
- [child-inherits-lease.md](child-inherits-lease.md): A forked child held a lease that it had not requested
- [derived-vfs-crash.md](derived-vfs-crash.md): A VFS that derives from ours crashed the host
- [earlier-local-file-commits-alone.md](earlier-local-file-commits-alone.md): A transaction saved only its local half (partly open)
- [exclusive-mode-keeps-writer-lock.md](exclusive-mode-keeps-writer-lock.md): An idle connection keeps the writer lock (open)
- [exit-drops-change-report.md](exit-drops-change-report.md): A command exited before it reported its change
- [exit-during-first-open.md](exit-during-first-open.md): An exit during another thread's first open crashed the host
- [exit-waits-for-store.md](exit-waits-for-store.md): Close and exit waited for a store that answered only some requests
- [extension-compaction-starves.md](extension-compaction-starves.md): Alternating writers starved flushes and compactions
- [fork-deadlock-in-takeover.md](fork-deadlock-in-takeover.md): `fork` deadlocked during a read's takeover
- [forked-child-cache-directory.md](forked-child-cache-directory.md): A forked child resolved a relative `cache_dir` again
- [forked-child-moved-label.md](forked-child-moved-label.md): A forked child resolved a label again
- [forked-child-recreates-database.md](forked-child-recreates-database.md): A forked child created a deleted database again
- [forked-child-settings.md](forked-child-settings.md): A forked child lost its store settings, or competed for its parent's lease
- [ignored-commit-result.md](ignored-commit-result.md): A driver ignored a failed commit (partly open)
- [interrupt-waits-for-store.md](interrupt-waits-for-store.md): sqlite3_interrupt did not end a wait for the store
- [local-files-refused.md](local-files-refused.md): Two local files cannot commit beside a Coldpage main database (open)
- [local-read-replaces-writer.md](local-read-replaces-writer.md): A local read with `lease=on` replaced a write transaction
- [log-overwrites-commit.md](log-overwrites-commit.md): With standard error closed, a log line was committed over a page
- [page-count-reads-database.md](page-count-reads-database.md): One spelling of `PRAGMA page_count` read the whole database
- [page-wait-ignores-stop.md](page-wait-ignores-stop.md): Waits for store reads ignored the request's timeout and cancellation
- [profile-callback-in-commit.md](profile-callback-in-commit.md): A profile callback ran inside a commit
- [query-in-page-change.md](query-in-page-change.md): A query inside a page change made the host use freed memory
- [relative-directory-after-chdir.md](relative-directory-after-chdir.md): The extension's relative directories changed with chdir
- [savepoint-erases-database.md](savepoint-erases-database.md): A rolled-back savepoint committed an empty database
- [schema-parsed-at-open.md](schema-parsed-at-open.md): The extension parsed the schema inside `sqlite3_open`
- [serialize-page-size.md](serialize-page-size.md): `sqlite3_serialize` used an outdated page size
- [shared-cache.md](shared-cache.md): SQLite's shared cache joined different databases
- [single-threaded-host.md](single-threaded-host.md): The library's threads called a SQLite without mutexes
- [stale-statement-undoes-write.md](stale-statement-undoes-write.md): A failed cached statement undoes a later write (open in the extension)
- [thread-exit-use-after-free.md](thread-exit-use-after-free.md): A commit in a host's destructor used freed memory
- [unended-read-transaction.md](unended-read-transaction.md): SQLite kept a read transaction without a statement
- [uri-opens-local-file.md](uri-opens-local-file.md): A Coldpage URI opened a local file
- [vacuum-into-existing-database.md](vacuum-into-existing-database.md): `VACUUM INTO` wrote into an existing database
- [wal-mode-skips-attached-file.md](wal-mode-skips-attached-file.md): `PRAGMA journal_mode=WAL` does not reach an attached local file

## A token, limit or quota was not enforced

- [setup-counts-as-query-time.md](setup-counts-as-query-time.md): Parsing the schema and waiting for the lock counted as query time
- [function-exceeds-query-time.md](function-exceeds-query-time.md): A write exceeded `--max-query-time` inside one function
- [access-outlasts-token.md](access-outlasts-token.md): Work that had begun outlasted its token
- [audit-records-missing.md](audit-records-missing.md): The audit log omitted schema changes, dumps and exports
- [bound-value-cpu-time.md](bound-value-cpu-time.md): A cold statement with a large bound value takes seconds of CPU time
- [concurrent-commit-memory.md](concurrent-commit-memory.md): Ordinary commits took a node to four times its memory limit
- [credential-refresh.md](credential-refresh.md): A process crashed if it exited during a credential refresh
- [directory-import-revives-tokens.md](directory-import-revives-tokens.md): A forced import of a directory revived revoked tokens
- [early-token-survives-revocation.md](early-token-survives-revocation.md): A token from a fast clock survived its revocation
- [effects-before-token-check.md](effects-before-token-check.md): A token had effects before it was checked
- [forced-replacement-skipped-recovery.md](forced-replacement-skipped-recovery.md): Most forced imports and forks skipped the recovery of a lost name
- [history-and-jobs-lack-query-rules.md](history-and-jobs-lack-query-rules.md): Feeds, replicas and jobs lacked the rules of queries
- [job-error-quotes-row.md](job-error-quotes-row.md): A job stored a row's text in an error
- [key-set-accepts-too-much.md](key-set-accepts-too-much.md): Public keys verified more tokens than they should
- [large-schema-skips-checks.md](large-schema-skips-checks.md): A schema above 16 MiB disabled every check
- [limited-token-changes-like.md](limited-token-changes-like.md): A limited token violated constraints through case_sensitive_like
- [limited-token-commits-orphans.md](limited-token-commits-orphans.md): A limited token committed orphans
- [limited-token-wrong-row-count.md](limited-token-wrong-row-count.md): A limited token's write reported the wrong number of changed rows
- [malformed-sql-leaks-values.md](malformed-sql-leaks-values.md): Malformed SQL put values into logs, `top` and spans
- [observed-columns-full.md](observed-columns-full.md): One tenant could fill the fleet's observed columns for good
- [planner-pins-frames.md](planner-pins-frames.md): The planner kept the frames of a large index in memory
- [false-overrun-widens-wakes.md](false-overrun-widens-wakes.md): One plan made the fleet request all parts for a week
- [stored-sql-bypasses-rate-limit.md](stored-sql-bypasses-rate-limit.md): Requests without statements evaded the rate limit
- [tables-token-refuses-extension-functions.md](tables-token-refuses-extension-functions.md): A `tables` token could call no function of a loaded extension
- [tables-token-exceeds-claim.md](tables-token-exceeds-claim.md): A `tables` token read and wrote tables outside its claim
- [unpredicted-root-leaf.md](unpredicted-root-leaf.md): A join took a round for each small table that no row reached
- [round-for-each-miss.md](round-for-each-miss.md): A statement without a prediction took a round for each page
- [concurrent-misses-exceed-disk-cache.md](concurrent-misses-exceed-disk-cache.md): Concurrent unpredicted reads that exceed the disk cache became slower
- [miss-bound-restarts.md](miss-bound-restarts.md): A commit or a full disk ended the bound on misses
- [planner-replaces-module.md](planner-replaces-module.md): The planner freed SQLite's FTS5 module
- [planner-unbounded-search.md](planner-unbounded-search.md): The planner's full-text work had no bound
- [query-time-limit-misreports-outcome.md](query-time-limit-misreports-outcome.md): The query time limit reported the wrong error
- [recovery-revives-revoked-tokens.md](recovery-revives-revoked-tokens.md): A recovery revives revoked tokens
- [request-shares.md](request-shares.md): Shares of running requests refused the wrong requests
- [size-limit-refuses-delete.md](size-limit-refuses-delete.md): A tenant at its size limit could not delete
- [slow-function-cpu-share.md](slow-function-cpu-share.md): Slow functions took more than their tenant's share of the CPUs
- [stalled-followers-exhaust-request-memory.md](stalled-followers-exhaust-request-memory.md): Stalled followers of large commits exhausted the request memory
- [statement-crashes.md](statement-crashes.md): A tenant's statement crashed the node
- [store-location-in-errors.md](store-location-in-errors.md): Tenants saw the bucket and keys in errors
- [tables-token-needs-unused-tables.md](tables-token-needs-unused-tables.md): With foreign keys off, a `tables` token needs tables that it does not use
- [uncharged-statement-memory.md](uncharged-statement-memory.md): Readers, column names and error messages exceeded the memory limit
- [uncounted-request-memory.md](uncounted-request-memory.md): Replies, schemas, past versions and job rows were in no memory budget
- [scattered-batch-memory.md](scattered-batch-memory.md): A compaction took a small node to 1.4 times its memory limit
- [start-exceeds-thread-limit.md](start-exceeds-thread-limit.md): A node exited at its start under a thread limit
- [varied-requests-crash-nodes.md](varied-requests-crash-nodes.md): A client that varied its requests could end every node

## A store or clock differed from what was assumed

- [cached-store-reply.md](cached-store-reply.md): A caching proxy served an old manifest
- [damaged-replies.md](damaged-replies.md): One damaged reply counted as the stored state
- [dropped-store-connections.md](dropped-store-connections.md): Store connections that a firewall had dropped stopped a node (narrowed)
- [embedded-store-unsynced-commit.md](embedded-store-unsynced-commit.md): The embedded store acknowledged a commit after a failed fsync
- [incompressible-database-not-hydrated.md](incompressible-database-not-hydrated.md): A database of 150 MB was not hydrated
- [key-write-limit.md](key-write-limit.md): A limit of one write a second for each key revoked healthy nodes
- [quarantine-ages-by-local-clock.md](quarantine-ages-by-local-clock.md): A node with a fast clock deleted the records of quarantined requests
- [listing-never-confirmed.md](listing-never-confirmed.md): A listing was never confirmed during uploads
- [paused-process-locks-embedded-store.md](paused-process-locks-embedded-store.md): A paused process blocked the embedded store's other writers
- [peer-serves-another-store.md](peer-serves-another-store.md): Nodes forwarded to a node of another store
- [peer-tls.md](peer-tls.md): Calls of nodes ignored the system's certificate bundle, and could end a command with SIGPIPE
- [slow-download-cancelled.md](slow-download-cancelled.md): An export failed on a slow link
- [slow-store-writes.md](slow-store-writes.md): Store writes above 2 s stopped all commits
- [slow-transfers.md](slow-transfers.md): A slow transfer blocked a shutdown, or counted as no progress
- [small-clock-error.md](small-clock-error.md): A small clock error lets a time select a later commit (narrowed)
- [store-ignores-conditions-in-races.md](store-ignores-conditions-in-races.md): The probe accepted a store that enforces conditions only without races
- [store-reply-classes.md](store-reply-classes.md): A gateway's reply counted as a missing object or as an SQL error
- [time-read-needs-write.md](time-read-needs-write.md): Selecting a time after the last write needs write permission (open)
- [unbounded-frame-retry.md](unbounded-frame-retry.md): A frame read could repeat without end
- [upload-without-digest.md](upload-without-digest.md): A damaged upload was acknowledged
- [wrong-clock-fills-manifest.md](wrong-clock-fills-manifest.md): One wrong clock filled a list of the manifest

## A lease, lock or queue outlasted its purpose

- [fleet-feed-late-after-crash.md](fleet-feed-late-after-crash.md): The fleet's feed was late after a large crash
- [fleet-feed-waited-for-other-work.md](fleet-feed-waited-for-other-work.md): The feeds waited for unrelated work
- [replica-sync-never-ends.md](replica-sync-never-ends.md): A libSQL replica's sync did not end, or was slow
- [health-fails-on-all-nodes.md](health-fails-on-all-nodes.md): A shared fault failed `/health` on all nodes
- [health-misjudges-shared-fault.md](health-misjudges-shared-fault.md): `/health` removed nodes in a shared fault, and keeps an isolated minority (partly open)
- [new-node-fills-slowly.md](new-node-fills-slowly.md): A new node needed minutes for its share
- [archive-followers-deadlock.md](archive-followers-deadlock.md): Followers that caught up from the archive waited for each other's memory
- [background-takeover-fences-command.md](background-takeover-fences-command.md): A node's cleanup fenced a running script
- [baton-waits-for-failed-link.md](baton-waits-for-failed-link.md): Each statement of a transaction waited for a failed link
- [cache-drop-keeps-idle-database.md](cache-drop-keeps-idle-database.md): An idle database stayed warm after a cache drop
- [cold-feeds-wait-for-history-memory.md](cold-feeds-wait-for-history-memory.md): Cold row feeds started one at a time on a small node
- [compaction-stalls-commits.md](compaction-stalls-commits.md): A large compaction stops its database's commits for seconds
- [create-waits-for-transaction.md](create-waits-for-transaction.md): The creation of an existing database waited for its transaction
- [drain-behind-haproxy.md](drain-behind-haproxy.md): HAProxy ended the requests that a draining node forwarded
- [duplicate-node-id.md](duplicate-node-id.md): A second process with a node's id displaced that node
- [entry-node-check-revokes-lease.md](entry-node-check-revokes-lease.md): The check of an entry node revokes a slow lease
- [failed-release-ends-lease-reads.md](failed-release-ends-lease-reads.md): A refused release ended lease reads for good
- [fleet-availability.md](fleet-availability.md): Availability of a fleet under faults (open)
- [hello-delays-shutdown.md](hello-delays-shutdown.md): A WebSocket's revocation check could not be stopped
- [hung-manifest-write-outlasts-fault.md](hung-manifest-write-outlasts-fault.md): An unanswered manifest write blocked its database after the fault
- [idle-compaction.md](idle-compaction.md): Idle compaction never ended, or kept replaced blobs
- [large-schema-parsed-repeatedly.md](large-schema-parsed-repeatedly.md): A large schema was parsed for each request, and for each table of a row feed
- [load-balancer-waits-for-paused-node.md](load-balancer-waits-for-paused-node.md): HAProxy waited minutes for a paused node
- [operator-action-gaps.md](operator-action-gaps.md): Gaps around updates and commands
- [overdue-rewrite-blocks-writers.md](overdue-rewrite-blocks-writers.md): The wait for an overdue rewrite failed other writers
- [past-version-transaction-waits-for-store.md](past-version-transaction-waits-for-store.md): A transaction on a past version waited for the store
- [paused-node-health.md](paused-node-health.md): A resumed node passed /health before it had erased a purged database
- [paused-reader-delays-writes.md](paused-reader-delays-writes.md): A paused reader delayed each local write by 1 s
- [read-fences-first-transaction.md](read-fences-first-transaction.md): A read on a node fences a command's first transaction (open)
- [reader-expires-draining-transaction.md](reader-expires-draining-transaction.md): A read rolled back a write transaction on a draining node
- [renewals-starve-revocation.md](renewals-starve-revocation.md): On a slow store, a lease's renewals made every write of a contender fail
- [resend-restarts-timeouts.md](resend-restarts-timeouts.md): Each copy of a request had its own timeouts
- [restart-at-new-address.md](restart-at-new-address.md): Nodes used the previous address of a restarted peer
- [rewrite-backoff-outlasts-fault.md](rewrite-backoff-outlasts-fault.md): Writes stayed refused after the store accepted uploads again
- [row-feed-waited-for-each-leaf.md](row-feed-waited-for-each-leaf.md): A cold row feed waited for each leaf, long row and commit
- [sigterm-fails-requests.md](sigterm-fails-requests.md): SIGTERM failed requests that fit in the drain timeout
- [draining-entry-node-ends-transaction.md](draining-entry-node-ends-transaction.md): A draining entry node counted as failed once its port had closed
- [old-relay-expires-read-only-baton.md](old-relay-expires-read-only-baton.md): A relay of 0.4.0 expired the transaction of a read-only token
- [two-pauses-fail-request.md](two-pauses-fail-request.md): Two short pauses of one owner failed a forwarded write
- [restarted-node-counts-as-paused.md](restarted-node-counts-as-paused.md): A request ended more than two nodes if slowly killed nodes restarted
- [node-without-pool-thread-hangs.md](node-without-pool-thread-hangs.md): A node that gets no pool thread opens its port and hangs (open)
- [silent-entry-node-blocks-writes.md](silent-entry-node-blocks-writes.md): The queued transactions of a paused entry node blocked a healthy owner
- [slow-store-outdates-probes.md](slow-store-outdates-probes.md): On a slow store, no failure of a node was confirmed
- [stale-write-takes-lock.md](stale-write-takes-lock.md): A refused stale write failed the transaction that had the lease
- [stalled-followers-delay-others.md](stalled-followers-delay-others.md): Followers that did not read delayed all others
- [takeover-exceeds-busy-timeout.md](takeover-exceeds-busy-timeout.md): A read's takeover delayed a write beyond its busy timeout
- [transaction-after-write-not-queued.md](transaction-after-write-not-queued.md): A deferred transaction in the request of an earlier write was not queued
- [transaction-blocks-operator.md](transaction-blocks-operator.md): A transaction could prevent its token's revocation
- [two-node-write-delays.md](two-node-write-delays.md): Slow writes in a cluster of two nodes
- [upload-times-out-in-queue.md](upload-times-out-in-queue.md): An import failed on a slow uplink after sending everything
- [write-waits-for-draining-queue.md](write-waits-for-draining-queue.md): A write waited for the whole queue of a draining owner
- [writer-lock-outlives-holder.md](writer-lock-outlives-holder.md): A forked child kept its killed parent's writer lock
- [writer-queue-unfair.md](writer-queue-unfair.md): The extension's writer queue was unfair, and doubled the busy timeout

## Coldpage's SQL differed from SQLite's

- [journal-mode-in-transaction.md](journal-mode-in-transaction.md): `PRAGMA journal_mode` reported a change that SQLite ignores
- [limited-update-window.md](limited-update-window.md): `UPDATE ... FROM ... LIMIT` evaluates a window function after the limit
- [moved-schema-page.md](moved-schema-page.md): A direct edit of a moved schema page kept the cookie
- [pragma-classification.md](pragma-classification.md): Pragmas counted as writes, and took effect without running
- [renamed-vector-table.md](renamed-vector-table.md): A renamed sqlite-vec table was unusable
- [repeated-schema-cookie.md](repeated-schema-cookie.md): One schema cookie stood for two schemas
- [schema-before-first-read.md](schema-before-first-read.md): A deferred transaction uses a newer schema than SQLite
- [schema-check-omissions.md](schema-check-omissions.md): Import gave no warning for two unusable objects
- [sqlite-differences.md](sqlite-differences.md): Small differences from a local SQLite connection
- [update-from-limit.md](update-from-limit.md): `UPDATE ... FROM ... LIMIT` skipped rows
- [upsert-corrupts-table.md](upsert-corrupts-table.md): An upsert with a deleting trigger committed a corrupt table
- [writing-select-always-busy.md](writing-select-always-busy.md): A `SELECT` that writes got `SQLITE_BUSY` in every attempt

## A key was lost, replaced or bypassed

- [backup-kept-key-of-recovered-database.md](backup-kept-key-of-recovered-database.md): A backup kept a destroyed database's first key
- [clients-drop-encryption-keys.md](clients-drop-encryption-keys.md): `@libsql/client` drops its own encryption keys
- [damaged-encrypted-manifest-header.md](damaged-encrypted-manifest-header.md): A damaged header of an encrypted manifest blocked its recovery
- [damaged-key-server-reply.md](damaged-key-server-reply.md): One damaged reply of a key server replaced the branch key
- [damaged-replies-confirm-ciphertext.md](damaged-replies-confirm-ciphertext.md): Damaged replies made a forced import erase an encrypted database
- [destroyed-key-blocks-replacement.md](destroyed-key-blocks-replacement.md): No forced command replaced a manifest with a destroyed key
- [encrypted-fork-copy-path.md](encrypted-fork-copy-path.md): A fork with a master key kept damage, timed out, or stored plaintext
- [key-fixes-missed-store-states.md](key-fixes-missed-store-states.md): Fixes of keys missed moved keys, plain stores and restricted credentials
- [key-store-as-backup-destination.md](key-store-as-backup-destination.md): A backup wrote keys to the wrong place, or failed to repair them
- [key-store-binding-refusals.md](key-store-binding-refusals.md): The binding of a key store refused signups and forced backups
- [keyless-process-in-encrypted-store.md](keyless-process-in-encrypted-store.md): A process without the master key ran jobs, and stored plain databases
- [late-ring-reply.md](late-ring-reply.md): A late reply made a node encrypt with a destroyed key
- [loopback-secrets-reached-proxy.md](loopback-secrets-reached-proxy.md): Requests to a loopback address took their secrets to a proxy
- [lost-ring-hides-destruction.md](lost-ring-hides-destruction.md): The loss of a ring hid a destruction from the backup
- [lost-ring-on-running-node.md](lost-ring-on-running-node.md): A running node wrote without a lost key ring, or replaced it
- [node-missed-vault-restore.md](node-missed-vault-restore.md): A node's exit lost the store after a restore of Vault
- [orphan-check-reveals-keys.md](orphan-check-reveals-keys.md): The check for orphans revealed keys, and discarded the rows of `OR FAIL`
- [overlapping-key-destructions.md](overlapping-key-destructions.md): Overlapping `key destroy` commands erased or blocked the name's next database
- [paused-backup-used-destroyed-key.md](paused-backup-used-destroyed-key.md): A paused backup run made the next one destroy a live copy
- [paused-key-destruction.md](paused-key-destruction.md): A paused `key destroy` erased the name's next database
- [plain-recovery-tombstone.md](plain-recovery-tombstone.md): A recovery stored a plain tombstone in an encrypted store
- [recovery-overwrote-branch-key.md](recovery-overwrote-branch-key.md): The recovery of keys from a backup lost other databases
- [refused-backup-marked-key.md](refused-backup-marked-key.md): A refused backup run marked the key of the copy that it kept
- [running-node-missed-vault-rotation.md](running-node-missed-vault-rotation.md): A node had the last copy of a branch key, and exited
- [secondary-key-refusal-hidden.md](secondary-key-refusal-hidden.md): `key rotate --all` hid that a secondary Vault key had refused to encrypt
- [soft-delete-keeps-destroyed-keys.md](soft-delete-keeps-destroyed-keys.md): Azure's soft delete kept destroyed keys
- [stalled-key-store-descriptors.md](stalled-key-store-descriptors.md): A stalled key store exhausted a node's descriptors
- [trimmed-vault-key-version.md](trimmed-vault-key-version.md): Trimming a Vault key's old version lost every database
- [unfinished-key-destruction.md](unfinished-key-destruction.md): `key destroy` left data under keys that survived
- [vault-restore-locked-store.md](vault-restore-locked-store.md): A restore of Vault locked the store, and lost a backup
- [wrong-master-key-after-empty-page.md](wrong-master-key-after-empty-page.md): An empty page of a listing admitted a wrong master key

## A feed or position did not identify its history

- [cursor-survived-rollback.md](cursor-survived-rollback.md): A cursor at the end of a full page survived a rollback
- [feed-ignored-schema-format.md](feed-ignored-schema-format.md): A row feed ignored the file's schema format
- [feed-misread-default-and-key.md](feed-misread-default-and-key.md): The row feed misread a default, and listed an unchanged row
- [feed-omitted-table-after-space.md](feed-omitted-table-after-space.md): The row feed omitted a table whose name followed a space
- [keyless-reader-hid-commit.md](keyless-reader-hid-commit.md): A reader without the master key hid a crashed node's commit
- [new-name-repeated-versions-in-recovered-store.md](new-name-repeated-versions-in-recovered-store.md): A name that the backup lacked repeated its versions
- [owner-refused-feed-version.md](owner-refused-feed-version.md): The owner refused a version that another node had returned
- [position-meant-two-states.md](position-meant-two-states.md): A version or a replica's position meant two states
- [pull-committed-push-positions.md](pull-committed-push-positions.md): A pull committed the positions of pushes
- [search-example-kept-dropped-rows.md](search-example-kept-dropped-rows.md): The search example kept dropped rows, or stopped at one tenant
- [unreadable-history-stopped-readers.md](unreadable-history-stopped-readers.md): An unreadable past version stopped feeds and replicas
- [version-function-preceded-rows.md](version-function-preceded-rows.md): `coldpage_version()` named an older version than the rows

## A replica and its database disagreed

- [pull-moved-value-of-dropped-column.md](pull-moved-value-of-dropped-column.md): A pull moved the value of a dropped column into an added one
- [pull-overtook-timed-out-push.md](pull-overtook-timed-out-push.md): A pull overtook a push that had timed out
- [push-misreads-changed-schema.md](push-misreads-changed-schema.md): A push discarded changes after a key was renamed, and other losses of pushes
- [push-refuses-ordinary-programs.md](push-refuses-ordinary-programs.md): The advice for a refused push lost rows, and ordinary programs were refused
- [push-remedies-lose-rows.md](push-remedies-lose-rows.md): The remedies for a refused push lost rows, and its guard guessed
- [push-runs-effects-that-replica-lacks.md](push-runs-effects-that-replica-lacks.md): A push ran actions and triggers that its replica had not run
- [push-takes-reused-rowid-for-replace.md](push-takes-reused-rowid-for-replace.md): A push took a reused rowid for a REPLACE
- [replica-has-two-connections.md](replica-has-two-connections.md): A libSQL replica reads and writes through two connections (open)
- [replica-misreads-database.md](replica-misreads-database.md): A replica misread its database, or kept a write to itself
- [turso-push-changes-other-rows.md](turso-push-changes-other-rows.md): A push of @tursodatabase/sync changed other rows than its own, or changed them twice
- [turso-push-misjudges-effects.md](turso-push-misjudges-effects.md): A push lost direct writes, and ran foreign key actions too late

## A test depended on timing or on its environment

- [bench-wakes-without-history.md](bench-wakes-without-history.md): `coldpage-bench --wakes` ran without history
- [flaky-disk-cache-setup.md](flaky-disk-cache-setup.md): A test waited for optional disk cache writes
- [flaky-preload-round-count.md](flaky-preload-round-count.md): A preloaded wake counted two rounds
- [flaky-usage-after-pause.md](flaky-usage-after-pause.md): A test's read counted twice
- [mutants-load-system-sqlite.md](mutants-load-system-sqlite.md): The simulator's SQL mutants proved nothing
