// Layout, request and size properties, on databases that SQLite wrote.

#include "pack/pack.h"

#include <gmock/gmock.h>

#include "btree/tree.h"
#include "format/keys.h"
#include "pack/restore.h"
#include "pack/verify_content.h"
#include "tests/support/assertions.h"
#include "tests/support/memory_page_source.h"
#include "tests/support/packed_database.h"
#include "tests/support/test_files.h"

namespace coldpage {
namespace {

std::string MakeInsertSql(int row_count) {
  return fmt::format(R"(
      WITH RECURSIVE n(i) AS (SELECT coalesce(max(id), 0) + 1 FROM note UNION ALL
                              SELECT i + 1 FROM n LIMIT {})
      INSERT INTO note SELECT i, i * 7919 % 1009, hex(randomblob(iif(i % 30, 40, 1500))) FROM n;)",
                     row_count);
}

class PackTest : public testing::Test {
 protected:
  PackTest() {
    RunSql(fmt::format(R"(
        PRAGMA page_size=1024;
        CREATE TABLE setting(name, value); INSERT INTO setting VALUES('a', zeroblob(2000));
        CREATE TABLE note(id INTEGER PRIMARY KEY, author INTEGER, body TEXT);
        CREATE INDEX note_author ON note(author); {} ANALYZE;)",
                       MakeInsertSql(6000)));
    database_.ImportFile(path_);
    database_.GetStore().ResetCounters();
  }

  void RunSql(const std::string& sql) {
    RunSqlOnFile(path_, "PRAGMA synchronous=OFF;" + sql);
    file_ = ReadTestFile(path_);
  }

  // Reads the old pages first, as SQLite does.
  void CommitSql(const std::string& sql, const PackLimits& limits = {}) {
    const std::string old_file = file_;
    RunSql(sql);
    auto changes =
        MemoryPageChanges::CompareFiles(old_file, file_, MemoryPageSource(file_).GetPageSize());
    for (const PageNumber page_number : changes.ListChangedPages()) {
      if (page_number > database_.GetContent().page_count()) break;
      ASSERT_OK(database_.GetSnapshot()->ReadPage(page_number, {}));
    }
    database_.Commit(changes, limits);
  }

  // Expects equal pages, and that interior pages and small metadata trees need no frame.
  void ExpectColdVersionIsComplete() {
    const std::shared_ptr<Snapshot> snapshot = database_.LoadColdSnapshot();
    MemoryPageSource source(file_);
    const DatabaseHeader header = GetValueOrThrow(ReadDatabaseHeader(source));
    std::vector<SchemaEntry> schema = GetValueOrThrow(ReadSchema(source, header));
    schema.push_back({.name = "sqlite_schema", .root_page = 1});
    for (const SchemaEntry& entry : schema) {
      const auto tree = GetValueOrThrow(ListTreePages(source, header.usable_size, entry.root_page));
      std::vector<PageNumber> page_numbers = tree.interior_pages;
      if (entry.name.starts_with("sqlite_") || entry.name == "setting") {
        for (const TreeLeaf& leaf : tree.leaves) page_numbers.push_back(leaf.page_number);
      }
      for (const PageNumber page_number : page_numbers) {
        EXPECT_TRUE(snapshot->IsPageRequested(page_number)) << entry.name << " " << page_number;
      }
    }
    EXPECT_TRUE(ReadAllPages(snapshot) == file_);
  }

  static uint64_t GetStoredBytes(const Content& content) {
    uint64_t byte_count = 0;
    for (const GroupSummary& summary : SummarizeGroups(content)) byte_count += summary.stored_bytes;
    return byte_count;
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.GetPath("db");
  std::string file_;
  PackedDatabase database_{{.frame_bytes = 2 * kKiB, .group_bytes = 256 * kKiB}};
};

TEST_F(PackTest, SmallDatabaseIsOneObject) {
  PackedDatabase database;
  database.ImportFile(path_);
  EXPECT_EQ(database.GetContent().objects_size(), 1);
}

TEST_F(PackTest, LeavesAreInKeyOrder) {
  PackedDatabase database({.frame_bytes = 1024});
  database.ImportFile(path_);
  const ContentView& view = database.GetSnapshot()->GetView();
  const auto get_offset = [&](PageNumber page_number) {
    return GetValueOrThrow(view.FindFrame(page_number)).value_or(FrameLocation()).offset;
  };
  MemoryPageSource source(file_);
  const auto schema =
      GetValueOrThrow(ReadSchema(source, GetValueOrThrow(ReadDatabaseHeader(source))));
  for (const SchemaEntry& entry : schema) {
    if (entry.table_name != "note") continue;
    uint64_t previous_offset = 0;
    for (const TreeLeaf& leaf :
         GetValueOrThrow(ListTreePages(source, 1024, entry.root_page)).leaves) {
      ASSERT_GE(get_offset(leaf.page_number), previous_offset);
      previous_offset = get_offset(leaf.page_number) + 1;
    }
  }
}

TEST_F(PackTest, TinyTreesShareOneBudget) {
  std::string sql = "BEGIN;";
  for (int index = 0; index < 300; ++index) {
    sql += fmt::format("CREATE TABLE t{} AS SELECT randomblob(900) AS a;", index);
  }
  RunSql(sql + "COMMIT");
  database_.ImportFile(path_);
  EXPECT_GT(database_.GetContent().boot().length(), 100 * kKiB);
  EXPECT_LT(database_.GetContent().boot().length(), 200 * kKiB);
  EXPECT_TRUE(ReadAllPages(database_.LoadColdSnapshot()) == file_);
}

TEST_F(PackTest, SmallCommitIsInlineAndFlushIsOneObject) {
  CommitSql("UPDATE note SET author = 5 WHERE id = 777");
  EXPECT_EQ(database_.GetStore().GetCounters().put_count, 0);
  EXPECT_LT(database_.GetContent().log(0).page_diffs().size(), 600);
  EXPECT_EQ(GetDueRewrite(database_.GetContent(), {}), RewriteKind::kNone);
  EXPECT_EQ(GetDueRewrite(database_.GetContent(), {.flush_log_bytes = 10}), RewriteKind::kFlush);
  EXPECT_TRUE(IsLogFull(database_.GetContent(), {.max_log_bytes = 10}));
  database_.GetStore().ResetCounters();
  database_.SetContent(GetValueOrThrow(
      RewriteContent(database_.GetSnapshot(), RewriteKind::kFlush, database_.GetContext())));
  EXPECT_TRUE(ReadAllPages(database_.GetSnapshot()) == file_);
  EXPECT_EQ(database_.GetStore().GetCounters().put_count, 1);
  for (const LoggedRequest& request : database_.GetStore().GetRequestLog()) {
    if (request.method != StoreMethod::kGet) continue;
    EXPECT_NE(request.key,
              GetObjectKey(database_.GetName(), database_.GetContent().objects().rbegin()->name()));
  }
}

TEST_F(PackTest, AgedDatabasePlansWithoutFrames) {
  const std::vector<std::string> statements = {
      MakeInsertSql(40),
      "DELETE FROM note WHERE id BETWEEN 100 AND 900",
      fmt::format("CREATE TABLE wide(a DEFAULT '{}')", std::string(3000, 'x')),
      "CREATE INDEX note_body ON note(substr(body, 1, 9))",
      "UPDATE setting SET name = 'b'; ANALYZE",
      MakeInsertSql(3000),
      "DROP INDEX note_author",
      "VACUUM",
      "PRAGMA page_size=2048; VACUUM"};
  for (const std::string& sql : statements) {
    SCOPED_TRACE(sql.substr(0, 60));
    CommitSql(sql);
    // VACUUM moves tiny trees to pages that were not embedded.
    if (!sql.ends_with("VACUUM")) ExpectColdVersionIsComplete();
    database_.Rewrite(RewriteKind::kFlush);
    ExpectColdVersionIsComplete();
  }
}

TEST_F(PackTest, CompactionKeepsCleanGroupsAndBoundsGarbage) {
  const Content imported = database_.GetContent();
  CommitSql(MakeInsertSql(5));
  database_.Rewrite(RewriteKind::kCompaction);
  EXPECT_EQ(database_.GetContent().objects(1).identity(), imported.objects(1).identity());
  EXPECT_FALSE(IsIdleCompactionDue(database_.GetContent()));
  for (int remainder = 0; remainder < 3; ++remainder) {
    CommitSql(fmt::format("UPDATE note SET body = lower(body) WHERE id % 20 = {}", remainder));
    database_.Rewrite(RewriteKind::kFlush);
  }
  EXPECT_TRUE(IsIdleCompactionDue(database_.GetContent()));
  database_.Rewrite(RewriteKind::kCompaction);
  EXPECT_FALSE(IsIdleCompactionDue(database_.GetContent()));
  EXPECT_FALSE(database_.GetContent().has_overlay());
  EXPECT_LT(GetStoredBytes(database_.GetContent()), 1.2 * GetStoredBytes(imported));
  ExpectColdVersionIsComplete();
}

TEST_F(PackTest, MovedPagesStayResident) {
  CommitSql("UPDATE note SET body = lower(body)");
  ReadAllPages(database_.GetSnapshot());
  database_.Rewrite(RewriteKind::kCompaction);
  database_.GetStore().ResetCounters();
  EXPECT_TRUE(ReadAllPages(database_.GetSnapshot()) == file_);
  EXPECT_EQ(database_.GetStore().GetCounters().get_count, 0);
}

TEST_F(PackTest, ColdCompactionPrefetches) {
  CommitSql("UPDATE note SET body = lower(body)");
  const std::shared_ptr<Snapshot> snapshot = database_.LoadColdSnapshot();
  database_.GetStore().ResetCounters();
  ASSERT_OK(RewriteContent(snapshot, RewriteKind::kCompaction, database_.GetContext()));
  EXPECT_LT(database_.GetStore().GetCounters().get_count, 30);
}

TEST_F(PackTest, VeryLargeCommitIsFollowedByACompaction) {
  CommitSql("INSERT INTO note(body) VALUES(zeroblob(17000000))");
  EXPECT_LT(database_.GetContent().log(0).ByteSizeLong(), kKiB);
  EXPECT_EQ(GetDueRewrite(database_.GetContent(), {}), RewriteKind::kCompaction);
  ExpectColdVersionIsComplete();
  database_.Rewrite(RewriteKind::kFlush);  // A full log cannot wait for the compaction.
  EXPECT_TRUE(database_.GetContent().has_overlay());
  ExpectColdVersionIsComplete();
  database_.Rewrite(RewriteKind::kCompaction);
  EXPECT_FALSE(database_.GetContent().has_overlay());
  EXPECT_EQ(GetDueRewrite(database_.GetContent(), {}), RewriteKind::kNone);
}

TEST_F(PackTest, FailedUploadFailsTheCommit) {
  database_.GetStore().SetFaultHook([](const StoreRequest& request) {
    return request.method == StoreMethod::kPut ? StoreFault::Fail() : StoreFault();
  });
  auto changes = MemoryPageChanges::CompareFiles("", file_, 1024);
  EXPECT_STATUS(AppendCommit(*database_.GetSnapshot(), changes, {}, database_.GetContext()),
                kUnavailable);
}

TEST_F(PackTest, RestoreRaisesTheCountersAboveBothVersions) {
  CommitSql(MakeInsertSql(1));
  const std::shared_ptr<Snapshot> old_snapshot = database_.GetSnapshot();
  const std::string old_file = file_;
  CommitSql("CREATE TABLE later(a); CREATE TABLE latest(a)");
  const DatabaseHeader current = GetValueOrThrow(ParseDatabaseHeader(file_));
  database_.SetContent(
      GetValueOrThrow(CreateRestoredContent(*old_snapshot, *database_.GetSnapshot())));
  EXPECT_EQ(database_.GetContent().commit_number(), 3);
  const std::string restored_file = ReadAllPages(database_.LoadColdSnapshot());
  const DatabaseHeader restored = GetValueOrThrow(ParseDatabaseHeader(restored_file));
  EXPECT_GT(restored.change_counter, current.change_counter);
  EXPECT_GT(restored.schema_cookie, current.schema_cookie);
  EXPECT_EQ(restored.page_count, old_snapshot->GetPageCount());
  EXPECT_TRUE(restored_file.substr(kDatabaseHeaderSize) == old_file.substr(kDatabaseHeaderSize));
}

TEST_F(PackTest, VerifierReportsEachDamagedOrMissingObjectOnce) {
  const Content& content = database_.GetContent();
  const std::string damaged_key = GetObjectKey(database_.GetName(), content.objects(0).name());
  const std::string missing_key = GetObjectKey(database_.GetName(), content.objects(1).name());
  std::string body(database_.GetStore().GetObject(damaged_key).value_or(Bytes()).view());
  body.at(100) ^= 1;
  database_.GetStore().PutObject(damaged_key, body);
  database_.GetStore().DeleteObject(missing_key);
  ContentVerifier verifier(database_.GetScheduler(), database_.GetName());
  ASSERT_OK(verifier.VerifyContent(content));
  ASSERT_OK(verifier.VerifyContent(content));
  EXPECT_THAT(verifier.GetProblems(),
              testing::UnorderedElementsAre(testing::HasSubstr(damaged_key),
                                            testing::HasSubstr(missing_key)));
  EXPECT_EQ(verifier.GetObjectCount(), content.objects_size());
}

}  // namespace
}  // namespace coldpage
