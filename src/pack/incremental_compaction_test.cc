// Compactions that keep parts of the boot segment and join index sections.

#include <gmock/gmock.h>

#include <random>

#include "format/keys.h"
#include "pack/pending_compaction.h"
#include "pack/verify_content.h"
#include "tests/support/indexed_database.h"
#include "tests/support/packed_database.h"

namespace coldpage {
namespace {

std::string MakeEventsSql(const std::string& table_name, int row_count) {
  return RepeatSql(row_count, fmt::format("INSERT INTO {}(code, body) SELECT rand(1 << 60), "
                                          "filler(iif(rand(200) = 0, 2000, 20))",
                                          table_name));
}

std::string MakeTableSql(const std::string& table_name, int row_count) {
  return fmt::format("CREATE TABLE {}(id INTEGER PRIMARY KEY, code UNIQUE, body); {}", table_name,
                     MakeEventsSql(table_name, row_count));
}

// A SQLite file, and a packed database with the same pages.
class MirroredDatabase {
 public:
  MirroredDatabase(const std::string& sql, uint64_t min_kept_part_bytes)
      : file_("PRAGMA page_size = 512;" + sql),
        packed({.group_bytes = 256 * kKiB,
                .allows_boot_parts = true,
                .min_saved_boot_bytes = 0,
                .min_kept_part_bytes = min_kept_part_bytes}) {
    packed.ImportPages(*file_.pages);
  }

  void Commit(const std::string& sql) {
    const std::string old_file = ReadFile();
    file_.Commit(sql);
    auto changes = MemoryPageChanges::CompareFiles(old_file, ReadFile(), 512);
    // SQLite reads a page before it changes it.
    for (const PageNumber page_number : changes.ListChangedPages()) {
      if (page_number > packed.GetContent().page_count()) break;
      ASSERT_OK(packed.GetSnapshot()->ReadPage(page_number, {}));
    }
    packed.Commit(changes);
  }

  // Compacts with empty caches, and returns the bytes that this has read and written.
  StoreCounters CompactCold() {
    const auto loader = packed.CreateColdLoader();
    const PackContext& warm = packed.GetContext();
    packed.GetStore().ResetCounters();
    const Content content = GetValueOrThrow(RewriteContent(
        GetValueOrThrow(loader->LoadSnapshot(packed.GetContent(), {})), RewriteKind::kCompaction,
        {.runtime = warm.runtime,
         .uploader = warm.uploader,
         .loader = *loader,
         .layout = warm.layout}));
    const StoreCounters counters = packed.GetStore().GetCounters();
    packed.SetContent(content);
    return counters;
  }

  size_t CountKeptParts() const {
    return std::ranges::count_if(packed.GetSnapshot()->GetView().GetBootParts()->GetReferences(),
                                 [&](const SegmentRef& part) {
                                   return part.length() > 0 &&
                                          part.object_identity() !=
                                              packed.GetContent().boot().object_identity();
                                 });
  }

  // Deletes the unreferenced objects first.
  void ExpectEqualPages() {
    std::set<std::string> keys;
    for (const ObjectRef& object : packed.GetContent().objects()) {
      ASSERT_TRUE(keys.insert(GetObjectKey(packed.GetName(), object.name())).second);
    }
    for (const std::string& key : packed.GetStore().ListKeys()) {
      if (ParseObjectKey(packed.GetName(), key) && !keys.contains(key)) {
        packed.GetStore().DeleteObject(key);
      }
    }
    ASSERT_TRUE(ReadAllPages(packed.LoadColdSnapshot()) == ReadFile());
    ContentVerifier verifier(packed.GetScheduler(), packed.GetName());
    ASSERT_OK(verifier.VerifyContent(packed.GetContent()));
    ASSERT_THAT(verifier.GetProblems(), testing::IsEmpty());
  }

  // Returns the names of the hints that are missing or differ from the current version's.
  std::vector<std::string> ListDamagedHints() {
    const auto snapshot = packed.LoadColdSnapshot();
    EXPECT_OK(snapshot->LoadBootParts({}));
    std::vector<SectionInfo> hints = snapshot->OpenJoinIndex()->ListSections();
    std::ranges::move(ListBootParts(snapshot->GetView()), std::back_inserter(hints));
    std::vector<std::string> names;
    for (const SectionInfo& hint : hints) {
      const auto bytes = packed.GetStore().GetObject(GetSectionKey(packed.GetName(), hint.name));
      if (!hint.is_embedded && (!bytes || ComputeChecksum(bytes->view()) != hint.checksum)) {
        names.push_back(hint.name);
      }
    }
    return names;
  }

  void ExpectExactIndexSummaries(const std::string& index_name) {
    const auto snapshot = packed.LoadColdSnapshot();
    ASSERT_OK(snapshot->LoadBootParts({}));
    ASSERT_OK(
        snapshot->FetchSections(snapshot->OpenJoinIndex()->ListSections(), {}).WaitForValue());
    const auto reader = snapshot->OpenJoinIndex();
    for (const LeafAddress& leaf : file_.ListLeaves(file_.GetRoot(index_name))) {
      ASSERT_NO_FATAL_FAILURE(ExpectExactLeaf(*file_.pages, *reader, leaf, {0, kRowidColumn}));
    }
  }

 private:
  std::string ReadFile() const {
    std::string bytes;
    for (PageNumber page_number = 1; page_number <= file_.pages->GetPageCount(); ++page_number) {
      bytes += GetValueOrThrow(file_.pages->ReadPage(page_number)).view();
    }
    return bytes;
  }

  IndexedDatabase file_;

 public:
  PackedDatabase packed;
};

class KeptPartsModelTest : public testing::TestWithParam<int> {};

// Pages pass between the tables of kept parts, and with auto-vacuum the file also shrinks.
TEST_P(KeptPartsModelTest, EveryCompactionKeepsThePages) {
  constexpr int kTableCount = 4;
  std::mt19937 random(GetParam());
  std::string sql = fmt::format("PRAGMA auto_vacuum = {};", GetParam() % 2);
  for (int index = 0; index < kTableCount; ++index)
    sql += MakeTableSql(fmt::format("t{}", index), 800);
  MirroredDatabase database(sql, /*min_kept_part_bytes=*/GetParam() < 4 ? 64 : 1024);
  const auto commit_random_change = [&] {
    const std::string name = fmt::format("t{}", random() % kTableCount);
    const std::string range =
        fmt::format("id BETWEEN {0} AND {0} + {1}", random() % 900, random() % 60);
    const std::array<std::string, 8> statements = {
        MakeEventsSql(name, 1 + random() % 60),
        MakeEventsSql(name, 1),
        fmt::format("DELETE FROM {} WHERE {}", name, range),
        fmt::format("DELETE FROM {} WHERE {}; {}", name, range, MakeEventsSql("t0", 40)),
        fmt::format("UPDATE {} SET body = filler(rand(700)) WHERE {}", name, range),
        fmt::format("UPDATE {} SET code = rand(1 << 60) WHERE {}", name, range),
        "ALTER TABLE t0 RENAME TO t; ALTER TABLE t1 RENAME TO t0; ALTER TABLE t RENAME TO t1",
        fmt::format("DROP TABLE {}; {}", name, MakeTableSql(name, 800))};
    database.Commit(statements[random() % (random() % 4 == 0 ? 8 : 6)]);
  };
  size_t kept_part_count = 0;
  for (int step = 0; step < 30; ++step) {
    SCOPED_TRACE(step);
    for (uint32_t count = random() % 3; count > 0; --count) commit_random_change();
    if (random() % 3 == 0) database.packed.Rewrite(RewriteKind::kFlush);
    PendingCompaction pending(database.packed.GetContent());
    const Content source = database.packed.GetContent();
    database.CompactCold();
    kept_part_count += database.CountKeptParts();
    if (random() % 3 == 0) {
      const auto compacted = database.packed.GetSnapshot();
      const PackContext& context = database.packed.GetContext();
      database.packed.SetContent(source);
      commit_random_change();
      database.packed.SetContent(
          GetValueOrThrow(pending.Flush(database.packed.GetSnapshot(), context)));
      commit_random_change();
      database.packed.SetContent(
          GetValueOrThrow(pending.Finish(database.packed.GetSnapshot(), *compacted, context)));
    }
    ASSERT_NO_FATAL_FAILURE(database.ExpectEqualPages());
    ASSERT_THAT(database.ListDamagedHints(), testing::IsEmpty());
  }
  EXPECT_GT(kept_part_count, 10);
}

INSTANTIATE_TEST_SUITE_P(Seeds, KeptPartsModelTest, testing::Range(0, 8));

class IncrementalCompactionTest : public testing::Test {
 protected:
  static constexpr const char* kIndexName = "sqlite_autoindex_events_1";

  uint64_t CountSectionBytes() {
    uint64_t byte_count = 0;
    MemoryStore& store = database_.packed.GetStore();
    for (const std::string& key : store.ListKeys(GetSectionKey(database_.packed.GetName(), ""))) {
      byte_count += store.GetObject(key).value_or(Bytes()).size();
    }
    return byte_count;
  }

  // The join index has over 4 MiB, so a compaction does not download it to check it.
  MirroredDatabase database_{MakeTableSql("events", 450'000) + MakeTableSql("sessions", 2000),
                             kMinKeptPartBytes};
};

TEST_F(IncrementalCompactionTest, BytesFollowTheChanges) {
  const uint64_t boot_bytes = GetBootBytes(database_.packed.GetContent());
  ASSERT_GT(CountSectionBytes(), 4 * kMiB + boot_bytes);
  for (const std::string& sql :
       {MakeEventsSql("events", 1), MakeEventsSql("sessions", 2000), MakeEventsSql("events", 3)}) {
    database_.Commit(sql);
    const StoreCounters counters = database_.CompactCold();
    EXPECT_LT(counters.get_bytes, boot_bytes + 600 * kKiB);
    EXPECT_LT(counters.put_bytes, 400 * kKiB);
    EXPECT_EQ(database_.CountKeptParts(), 1);
    EXPECT_EQ(GetDueRewrite(database_.packed.GetContent(), {}), RewriteKind::kNone);
    EXPECT_FALSE(IsIdleCompactionDue(database_.packed.GetContent()));
  }
  database_.ExpectExactIndexSummaries(kIndexName);

  database_.Commit(MakeEventsSql("events", 3000));
  database_.CompactCold();
  EXPECT_EQ(database_.CountKeptParts(), 0);
  EXPECT_LT(GetBootBytes(database_.packed.GetContent()), 1.2 * boot_bytes);
  database_.ExpectExactIndexSummaries(kIndexName);
  database_.ExpectEqualPages();
}

TEST_F(IncrementalCompactionTest, RenamedTableIsNotReadAgain) {
  const uint64_t section_bytes = CountSectionBytes();
  const uint64_t object_bytes = GetObjectBytes(database_.packed.GetContent());
  database_.Commit("ALTER TABLE events RENAME TO archive");
  // The sections are chosen again, from a sample of the rows.
  EXPECT_LT(database_.CompactCold().get_bytes, section_bytes + object_bytes / 2);
  EXPECT_THAT(database_.ListDamagedHints(), testing::IsEmpty());
  database_.ExpectExactIndexSummaries("sqlite_autoindex_archive_1");
}

TEST_F(IncrementalCompactionTest, MissingHintsAreStoredAgain) {
  MemoryStore& store = database_.packed.GetStore();
  for (const std::string name : {"boot.", "sqlite_autoindex"}) {
    store.DeleteObject(store.ListKeys(GetSectionKey(database_.packed.GetName(), name)).at(0));
    ASSERT_EQ(database_.ListDamagedHints().size(), 1);
    database_.CompactCold();
    EXPECT_THAT(database_.ListDamagedHints(), testing::IsEmpty());
  }
}

}  // namespace
}  // namespace coldpage
