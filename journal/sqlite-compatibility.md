# Is it still SQLite?

The modules' own tests check the cases that their authors thought of. The suites in
`tests/compatibility` look for the others, by comparison with SQLite on an ordinary file.

## Differential test

`differential_test` applies 400 random steps for each seed to both databases. After each statement it
compares the result code, message, rows and autocommit state. Two connections write, and a third
reads from another engine and is never reopened. `make test` runs 4 seeds. For a long run:

```
COLDPAGE_FIRST_SEED=1000 COLDPAGE_SEED_COUNT=300 build/tests/differential_test
```

| Choice | Options | Decision |
|---|---|---|
| Oracle | Bytes of an export; or rows, schema, page counts and `integrity_check` | The second. SQLite does not define the bytes of free pages |
| Journal mode of the ordinary file | Rollback; WAL | Both, by seed. Only WAL lets transactions overlap as Coldpage does, and only rollback lets `VACUUM` change the page size |
| Generator | Track the schema; or draw names from small sets | Small sets. It is shorter, and failing statements are a test too |
| Memory cache in a third of the engines | 256 KiB; 4 MiB | 4 MiB. With 256 KiB one seed took 24 s instead of 7 s |

With the invalidation of SQLite's page cache removed from the VFS, 8 of 8 seeds fail.

| Found | Frequency | Fix |
|---|---|---|
| After one `SQLITE_BUSY`, the next write waited 5 s, whatever the busy timeout was. No result differed: the seed took 82 s | Every seed with overlapping transactions | The wait is limited by the connection's busy timeout |
| After `SQLITE_BUSY`, `CREATE TEMP TABLE ... AS SELECT` took the writer lock of the database that it only read | 10 of 130 seeds | Only the statement that was busy queues for the lock |
| Segmentation fault while planning a `REPLACE` on a table with a cascade and an `INSERT` trigger | 3 of 216 seeds | The analysis skips negative register numbers |
| A cold quadratic join took 1.1 s against 0.18 s, because the interpreter ran the whole nested loop | | Planning that finds no new page is limited |

The segmentation fault was nearly missed: the long run counted lines with `FAILED`, and a crashed
process prints none. Check the exit code.

After the fixes, 898 of 900 seeds showed no difference, a third of them on SQLite 3.53.4 and the rest
on 3.40.1. In the other two (1298 and 3170), the ordinary file kept a read lock after a rollback, and
blocked its own next writer. The test now changes connections only when that lock is released, and
both pass.

For a newer SQLite, put its `libsqlite3.so.0` in `LD_LIBRARY_PATH`, as `.ci/run` does. The
tests that assert two rounds (`prefetch_replay_test`, `vfs_test`) run that way too.

## sqllogictest

`tests/compatibility/run_sqllogictest.py` ran 134 scripts of SQLite's suite through `libcoldpage.so`:
`select1` to `select5`, `evidence/`, and every fifth other script. Of 1,165,398 records, none differs
from an ordinary file, and 4 fail on both. Its tables are small, so it tests the VFS and the planner
on unusual SQL more than the layout.

## Damage and failed requests

Both sweeps run on virtual time, so retries cost nothing and a deadlock aborts at once.

`damage_test` flips, truncates, extends, zeroes, removes and swaps each object, hint and cache file,
and replays stale hints. Swapped objects come from another database, another version, and a fork,
which has the same object identities. It then writes, compacts and cleans up, puts the object back,
and expects an intact database. It fails if the frame or cache checksum is not compared.

`request_failure_test` applies six faults to each request of eleven operations.

| Found | Fix |
|---|---|
| A missing manifest copy that the manifest still named was reported as an expired snapshot | It is corruption. The reader checks the current manifest |
| `verify` reported an intact object after one damaged reply | It fetches again, like every other reader |

A stale `manifest` is a valid version, so a new process cannot detect it. Only a store without
read-after-write consistency returns one. A running process does not go back to it.

## Faults reported against similar systems

| Report | Test |
|---|---|
| [Pages past the end after a shrink](https://github.com/benbjohnson/litestream/issues/875) | `AutoVacuumTest.ShrinksAndGrowsAgain` |
| [File size behind the header](https://github.com/benbjohnson/litestream/issues/1271) | `FileLayoutTest.GrowsOnEveryCommit` |
| [An old reply lowers the version](https://github.com/benbjohnson/litestream/pull/1363) | `ReadTest.LateManifestReplyDoesNotMoveVersionBack` |
| [The lock-byte page](https://github.com/superfly/ltx/issues/84) | `test_lock_byte_page.py` |
| [Stale page cache](https://github.com/losfair/mvsqlite/pull/19) | `ReadTest.OtherVersionWithEqualChangeCounterIsRead` |
| [A header marked WAL](https://github.com/rhashimoto/wa-sqlite/issues/303) | `CommitModeTest`, `FileLayoutTest.ImportedWalDatabaseIsWritable` |
| [Page size change](https://github.com/rhashimoto/wa-sqlite/issues/346) | `FileLayoutTest.PageSizeChangesWhollyOrNotAtAll` |
| [Temporary files](https://github.com/benbjohnson/litestream/issues/772) | `FileLayoutTest.TemporaryFilesNeverReachStore` |
| [A page changes in a transaction](https://github.com/Dicklesworthstone/frankensqlite/issues/129) | `ReadTest.PausedScanStaysOnItsVersion` |
| [412 for a write that succeeded](https://github.com/aws/aws-sdk-java-v2/issues/6580) | `CommitTest.LostReplyIsReportedAsSavedOnce` |
| [Uploads of a saved commit deleted](https://github.com/ClickHouse/ClickHouse/issues/112096) | `CommitTest.LostReplyWithoutStoreAccessIsUnknownAndDeletesNothing` |
| [A commit applied twice](https://github.com/redpanda-data/connect/pull/4591) | `CommitTest.SavedCommitIsFoundInHistoryAfterAnotherWriter` |
| [409 taken as final](https://github.com/apache/opendal/issues/6741) | `CommitTest.ConflictAndThrottlingAreRetried` |
| [404 for `If-Match`](https://github.com/apache/arrow-rs/pull/6801) | `CommitTest.MissingManifestRefusesPausedWriter`, `S3StoreTest.ClassifiesErrors` |
| [Quoted and bare ETags](https://github.com/block/buzz/issues/3002) | `S3StoreTest.SendsEtagsAsReceivedOrWithoutQuotes`, `ConditionalWriteProbeTest` |
| [Ignored conditions](https://github.com/stackshy/cloudemu/pull/657) | `CommitTest.StoreThatIgnoresConditionsIsNeverWritten` |
| [Cleanup removes the fence](https://github.com/slatedb/slatedb/issues/352) | `CleanupTest.ReplacedWriterIsRefusedAfterEveryRetentionPeriod` |
| [Cleanup removes unpublished uploads](https://github.com/slatedb/slatedb/issues/1044) | `CleanupTest.UnpublishedUploadIsKeptOrItsCommitIsRefused` |
| [Cleanup during a read](https://github.com/slatedb/slatedb/issues/604) | `SlowReaderTest` |
| [Keys reused after eviction](https://github.com/denoland/celld/issues/158) | `CleanupTest.NoKeyIsWrittenTwiceAcrossEvictions` |
| [A failed refresh serves old data](https://github.com/benbjohnson/litestream/issues/1460) | `ReadTest.FailedValidationIsAnError` |
| [Paged listings](https://github.com/tursodatabase/libsql/pull/1694) | `CleanupTest.SmallListingPagesGiveTheSameResult` |
| [One write a second](https://github.com/delta-io/delta-rs/issues/2451) | `CommitTest.OneWritePerSecondLosesNothing` |

| Related case | Test |
|---|---|
| Rollback after a spill; `synchronous=OFF` | `CommitModeTest.PublishesOnlyWhatIsCommitted` |
| A write that applies after its timeout | `CommitTest.WriteThatAppliesAfterTheTimeoutWasNotReportedAsFailed` |
| Restore under a paused writer | `LifecycleTest.RestoreFencesWritersAndCanBeUndone` |
| A missing group | `ReadTest.MissingObjectIsAnIoErrorAndNeverZeros` |
| Prefetch with aliases, a view and a trace callback | `ReadTest.FirstStatementFetchesLeavesWhileItValidates`, `StatementTest` |

## Stored fixture

`tests/fixtures/format-1` is a store of 230 kB with an overlay, a log, a labelled version and a boot
hint. The expected rows come from running its SQL history on an ordinary file, so the test does not
depend on the build that wrote it. It has no external join index section, because that needs a
database of several megabytes. Embedded sections have the same encoding.
