#include "join_index/builder/section_writer.h"

#include "tests/support/indexed_database.h"

namespace coldpage {
namespace {

// The rowids have gaps, and the times are only almost in their order.
class SectionPartsTest : public testing::Test {
 protected:
  SectionPartsTest() {
    database_.options.max_object_bytes = 192 * kKiB;
    database_.Build();
  }

  SectionInfo FindSection(const std::string& tree_name, int column) {
    return database_.CreateReader()->FindSectionInfo(database_.GetRoot(tree_name), column).value();
  }

  // Returns a store with only the parts that `key` selects.
  std::unique_ptr<MemorySectionStore> SelectParts(const Value& key) {
    auto store = std::make_unique<MemorySectionStore>();
    for (const SectionInfo& section : database_.CreateReader()->DescribeSections()) {
      if (section.parts.empty()) continue;
      const std::string name =
          GetPartName(section.name, section.layout.GetPartIndex(EncodePartKey(key)));
      store->sections[name] = database_.store.sections.at(name);
    }
    return store;
  }

  void ExpectRowInParts(JoinIndexReader& reader, int64_t rowid) {
    const auto leaf = std::ranges::lower_bound(table_leaves_, rowid, {}, &LeafAddress::max_rowid);
    LeafSummary* summary = reader.FindLeafSummary(*leaf);
    ASSERT_NE(summary, nullptr);
    size_t cell = 0;
    while (cell < summary->GetCellCount() &&
           summary->GetColumn(cell, kRowidColumn).integer != rowid)
      ++cell;
    EXPECT_EQ(summary->GetColumn(cell, 1), Value::CreateInteger(rowid * rowid % 4093));
  }

  IndexedDatabase database_{
      "CREATE TABLE sensors(id INTEGER PRIMARY KEY);"
      "CREATE TABLE samples(id INTEGER PRIMARY KEY, sensor REFERENCES sensors, time, code, site, "
      "body);" +
      RepeatSql(160'000,
                R"(INSERT INTO samples SELECT i + i / 100, (i + i / 100) * (i + i / 100) % 4093,
        100 * i + rand(9000), printf('%06X', rand(1 << 24)), 1, zeroblob(20))") +
      "CREATE INDEX samples_site ON samples(site); CREATE INDEX samples_code ON samples(code);"
      "CREATE INDEX samples_time ON samples(time DESC);"};
  std::vector<LeafAddress> table_leaves_ = database_.ListLeaves(database_.GetRoot("samples"));
};

TEST_F(SectionPartsTest, PartOfAKeyDescribesItsEntryAndItsRow) {
  EXPECT_EQ(FindSection("samples", 1).layout.key_tree_id, ComputeNameId("samples_time"));
  for (const std::string index_name : {"samples_code", "samples_time"}) {
    const SectionInfo section = FindSection(index_name, 0);
    ASSERT_GE(section.parts.size(), 4U) << index_name;
    for (const ObjectDigest& part : section.parts) EXPECT_LT(part.size, section.size / 2);
    for (const LeafAddress& leaf : database_.ListLeaves(database_.GetRoot(index_name))) {
      const LeafCells cells =
          GetValueOrThrow(ReadLeafCells(*database_.pages, 4096, leaf.leaf_page, false));
      const std::string_view entry = cells.cells[0].local_payload;
      const Value key = ReadRecordColumn(entry, 0).value();
      const auto store = SelectParts(key);
      const auto reader = JoinIndexReader::Create(database_.directory, {}, *store);
      ASSERT_NO_FATAL_FAILURE(ExpectExactLeaf(*database_.pages, *reader, leaf, {0, kRowidColumn}));
      if (index_name == "samples_time")
        ExpectRowInParts(*reader, ReadLastRecordColumn(entry).integer);
      EXPECT_FALSE(reader->GetTreeUsage(leaf.root_page).has_absent_rows);
    }
  }

  const auto store = SelectParts(Value::CreateText("0"));
  const auto reader = JoinIndexReader::Create(database_.directory, {}, *store);
  const std::vector<LeafAddress> leaves = database_.ListLeaves(database_.GetRoot("samples_code"));
  EXPECT_NE(reader->FindLeafSummary(leaves.back()), nullptr);
  EXPECT_LT(std::ranges::count_if(
                leaves, [&](auto& leaf) { return reader->FindLeafSummary(leaf) != nullptr; }),
            std::ssize(leaves) / 2);
  EXPECT_TRUE(reader->GetTreeUsage(leaves[0].root_page).has_absent_rows);
}

TEST_F(SectionPartsTest, TableThatFillsABatchKeepsTheKeyOfItsClusteredIndex) {
  database_.options.max_batch_bytes = 256 * kKiB;
  database_.Commit("DROP INDEX samples_site");
  database_.Build();
  EXPECT_EQ(FindSection("samples", 1).layout.key_tree_id, ComputeNameId("samples_time"));
}

TEST_F(SectionPartsTest, SectionWithRowidKeysHasFewerPartsThanOneWithAnIndexKey) {
  database_.options.max_object_bytes = 16 * kKiB;
  database_.Commit("DROP INDEX samples_time");
  database_.Build();
  EXPECT_EQ(FindSection("samples", 1).layout.key_tree_id, ComputeNameId("samples"));
  EXPECT_EQ(FindSection("samples", 1).parts.size(), 4U);
  EXPECT_GE(FindSection("samples_code", 0).parts.size(), 8U);
}

TEST_F(SectionPartsTest, RebuildUsesPartsOnlyIfAllAreAvailable) {
  for (const bool has_all_parts : {true, false}) {
    database_.Commit("UPDATE samples SET sensor = sensor + 1 WHERE id = 777");
    if (!has_all_parts) database_.store.sections.erase("samples-1-p2");
    EXPECT_EQ(database_.Build(true) < table_leaves_.size(), has_all_parts);
    const Bytes incremental_directory = database_.directory;
    database_.Build();
    EXPECT_EQ(database_.directory.view(), incremental_directory.view());
  }
  ExpectExactSummaries(database_);
}

// Returns `table_count` tables, each with an index of `row_count` incompressible keys.
std::string MakeKeyTablesSql(int table_count, int row_count) {
  std::string sql;
  for (int index = 0; index < table_count; ++index) {
    sql += fmt::format("CREATE TABLE t{}(code UNIQUE, body);", index) +
           RepeatSql(row_count,
                     fmt::format("INSERT INTO t{} SELECT rand(1 << 56), zeroblob(50)", index));
  }
  return sql;
}

TEST(SectionWriterTest, EmbedsLargeSectionsOnlyUpTo64KiBInAll) {
  IndexedDatabase database(MakeKeyTablesSql(8, 3000));
  database.Build();
  EXPECT_FALSE(database.store.stored_names.empty());
  EXPECT_GT(database.directory.size(), 32 * kKiB);
  EXPECT_LT(database.directory.size(), 66 * kKiB);
}

TEST(SectionWriterTest, EmbedsSmallSectionsUpToTheLimitOfTheOptions) {
  IndexedDatabase database(MakeKeyTablesSql(30, 700));
  database.Build();
  EXPECT_TRUE(database.store.stored_names.empty());
  EXPECT_GT(database.directory.size(), 100 * kKiB);
  database.options.max_embedded_bytes = 80 * kKiB;
  database.Build();
  EXPECT_FALSE(database.store.stored_names.empty());
  EXPECT_LT(database.directory.size(), 90 * kKiB);
}

}  // namespace
}  // namespace coldpage
