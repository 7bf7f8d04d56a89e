#pragma once

// A database with a join index, and a check of its summaries against the real leaves.

#include <gmock/gmock.h>

#include <map>
#include <mutex>
#include <random>

#include "btree/record.h"
#include "join_index/builder/builder.h"
#include "join_index/builder/leaf_batch.h"
#include "join_index/patches/patch.h"
#include "tests/support/assertions.h"
#include "tests/support/memory_page_source.h"
#include "tests/support/test_files.h"
#include "util/checksum.h"
#include "util/sqlite_api.h"

namespace coldpage {

inline Result<LeafCells> ReadLeafCells(PageSource& pages, uint32_t usable_size,
                                       PageNumber page_number, bool is_table) {
  LeafBatch batch(pages, usable_size, is_table);
  RETURN_IF_ERROR(batch.ReadLeaves({&page_number, 1}));
  return batch.TakeNextLeaf();
}

class MemorySectionStore : public SectionSource {
 public:
  Bytes FindSection(const SectionInfo& section) override {
    const auto found = sections.find(section.name);
    return found != sections.end() && ComputeChecksum(found->second.view()) == section.checksum
               ? found->second
               : Bytes();
  }

  Status StoreSection(const SectionInfo& section, Bytes bytes) {
    const std::lock_guard lock(mutex_);
    sections[section.name] = std::move(bytes);
    stored_names.push_back(section.name);
    return {};
  }

  std::map<std::string, Bytes> sections;
  std::vector<std::string> stored_names;

 private:
  std::mutex mutex_;
};

// A SQLite database with a join index and the patches of its commits.
class IndexedDatabase {
 public:
  explicit IndexedDatabase(const std::string& sql) {
    sqlite3* connection = nullptr;
    sqlite3_open(temporary_directory_.GetPath("test.db").c_str(), &connection);
    connection_.reset(connection);
    // Replaces SQLite's random source, so that every run has the same data.
    sqlite3_create_function(
        connection, "rand", 1, SQLITE_UTF8, &random_,
        [](sqlite3_context* context, int, sqlite3_value** arguments) {
          auto& random = *static_cast<std::mt19937_64*>(sqlite3_user_data(context));
          sqlite3_result_int64(context,
                               static_cast<int64_t>(random() % sqlite3_value_int64(arguments[0])));
        },
        nullptr, nullptr);
    sqlite3_create_function(
        connection, "filler", 1, SQLITE_UTF8, &random_,
        [](sqlite3_context* context, int, sqlite3_value** arguments) {
          auto& random = *static_cast<std::mt19937_64*>(sqlite3_user_data(context));
          std::string text(sqlite3_value_int(arguments[0]), ' ');
          for (char& character : text) character = static_cast<char>('a' + random() % 26);
          sqlite3_result_text(context, text.c_str(), -1, SQLITE_TRANSIENT);
        },
        nullptr, nullptr);
    RunSql("PRAGMA synchronous=OFF;" + sql +
           "; PRAGMA journal_mode=WAL; PRAGMA wal_autocheckpoint=0");
  }

  void Commit(const std::string& sql) {
    const std::unique_ptr<MemoryPageSource> old_pages = std::move(pages);
    RunSql(sql);
    // The log names the written pages, which include some whose bytes did not change.
    const std::string log = ReadTestFile(temporary_directory_.GetPath("test.db-wal"));
    std::set<PageNumber> written_pages;
    for (size_t offset = kWalHeaderSize; offset < log.size();
         offset += kWalFrameHeaderSize + pages->GetPageSize()) {
      written_pages.insert(LoadBigEndian32(log.data() + offset));
    }
    sqlite3_wal_checkpoint_v2(connection_.get(), "main", SQLITE_CHECKPOINT_TRUNCATE, nullptr,
                              nullptr);
    std::vector<ChangedPage> changes;
    for (const PageNumber page_number : written_pages) {
      const bool is_new = page_number > old_pages->GetPageCount();
      changes.push_back({page_number, is_new ? Bytes() : *old_pages->ReadPage(page_number),
                         *pages->ReadPage(page_number)});
    }
    patches.emplace_back(ComputeJoinIndexPatch(changes, pages->GetPageSize()));
  }

  // Returns the number of page reads.
  size_t Build(bool uses_previous = false) {
    const std::unique_ptr<JoinIndexReader> previous = CreateReader();
    options.previous = uses_previous ? previous.get() : nullptr;
    options.concurrency = 2;
    options.store_section = [this](const SectionInfo& section, Bytes bytes) {
      return store.StoreSection(section, std::move(bytes));
    };
    store.stored_names.clear();
    const size_t read_count = pages->GetReadCount();
    directory = GetValueOrThrow(BuildJoinIndex(GetSystemRuntime(), *pages, options));
    patches.clear();
    return pages->GetReadCount() - read_count;
  }

  std::unique_ptr<JoinIndexReader> CreateReader() {
    return JoinIndexReader::Create(directory, patches, store);
  }

  std::vector<SchemaEntry> ListTrees() const {
    std::vector<SchemaEntry> trees =
        GetValueOrThrow(ReadSchema(*pages, GetValueOrThrow(ReadDatabaseHeader(*pages))));
    std::erase_if(trees, [](const SchemaEntry& entry) { return entry.root_page == 0; });
    return trees;
  }

  PageNumber GetRoot(const std::string& name) const {
    for (const SchemaEntry& entry : ListTrees()) {
      if (entry.name == name) return entry.root_page;
    }
    throw std::runtime_error("no tree has name=" + name);
  }

  std::vector<LeafAddress> ListLeaves(PageNumber root_page) const {
    std::vector<LeafAddress> leaves;
    for (const TreeLeaf& leaf :
         GetValueOrThrow(ListTreePages(*pages, pages->GetPageSize(), root_page)).leaves) {
      leaves.push_back({root_page, leaf.page_number, leaf.min_rowid, leaf.max_rowid});
    }
    return leaves;
  }

  std::vector<int> ListIndexedColumns(const std::string& name) {
    std::vector<int> columns;
    for (int column = 0; column < 12; ++column) {
      if (CreateReader()->FindSectionInfo(GetRoot(name), column)) columns.push_back(column);
    }
    return columns;
  }

  std::unique_ptr<MemoryPageSource> pages;
  JoinIndexBuildOptions options;
  MemorySectionStore store;
  Bytes directory;
  std::vector<Bytes> patches;

 private:
  static constexpr size_t kWalHeaderSize = 32;
  static constexpr size_t kWalFrameHeaderSize = 24;

  void RunSql(const std::string& sql) {
    if (sqlite3_exec(connection_.get(), sql.c_str(), nullptr, nullptr, nullptr) != SQLITE_OK) {
      throw std::runtime_error(sqlite3_errmsg(connection_.get()));
    }
    sqlite3_int64 size = 0;
    unsigned char* file = sqlite3_serialize(connection_.get(), "main", &size, 0);
    pages = std::make_unique<MemoryPageSource>(std::string(reinterpret_cast<char*>(file), size));
    sqlite3_free(file);
  }

  TemporaryDirectory temporary_directory_;
  std::mt19937_64 random_{1};
  SqliteHandle connection_;
};

inline bool DescribesValue(const Value& summary, const Value& actual) {
  if (!summary.is_prefix) return summary == actual;
  return summary.type == actual.type && actual.bytes.starts_with(summary.bytes) &&
         (actual.is_prefix || summary.bytes.size() < actual.bytes.size());
}

inline void ExpectExactLeaf(PageSource& pages, JoinIndexReader& reader, const LeafAddress& leaf,
                            const std::vector<int>& columns) {
  const bool is_table =
      pages.ReadPage(leaf.leaf_page)->view()[0] == static_cast<char>(PageType::kTableLeaf);
  const LeafCells actual =
      GetValueOrThrow(ReadLeafCells(pages, pages.GetPageSize(), leaf.leaf_page, is_table));
  LeafSummary* summary = reader.FindLeafSummary(leaf);
  ASSERT_NE(summary, nullptr);
  ASSERT_EQ(summary->GetCellCount(), actual.cells.size());
  const std::vector<OverflowChain> chains = reader.FindOverflowChains(leaf, std::nullopt);
  size_t chain_count = 0;
  for (size_t index = 0; index < actual.cells.size(); ++index) {
    const Cell& cell = actual.cells[index];
    for (const int column : columns) {
      Value expected =
          is_table ? Value::CreateInteger(cell.rowid) : ReadLastRecordColumn(cell.local_payload);
      if (column >= 0)
        expected = ReadRecordColumn(cell.local_payload, column).value_or(Value{.is_missing = true});
      const Value value = summary->GetColumn(index, column);
      // A column on an overflow page is either unknown or complete.
      std::string payload;
      if (column >= 0 && !expected.IsExact() && !DescribesValue(value, expected)) {
        payload = GetValueOrThrow(ReadPayload(pages, pages.GetPageSize(), cell));
        expected = ReadRecordColumn(payload, column).value_or(Value{.is_missing = true});
      }
      ASSERT_TRUE(DescribesValue(value, expected)) << "cell=" << index << " column=" << column;
    }
    if (is_table) {
      ASSERT_EQ(reader.FindOverflowChains(leaf, cell.rowid).size(),
                size_t{cell.overflow_page_count != 0});
    }
    if (cell.overflow_page_count == 0) continue;
    ASSERT_LT(chain_count, chains.size());
    const OverflowChain& chain = chains[chain_count++];
    ASSERT_EQ(chain.first_column, static_cast<int>(CountLocalColumns(cell.local_payload)));
    // A commit that moves an entry out of an interior page does not see its other overflow pages.
    std::vector<PageNumber> expected_pages = GetValueOrThrow(ListOverflowPages(pages, cell));
    if (!is_table && chain.pages.size() == 1) expected_pages.resize(1);
    ASSERT_EQ(chain.pages, expected_pages);
  }
  ASSERT_EQ(chain_count, chains.size());
}

inline void ExpectExactSummaries(IndexedDatabase& database) {
  const std::unique_ptr<JoinIndexReader> reader = database.CreateReader();
  for (const SchemaEntry& tree : database.ListTrees()) {
    if (database.options.resident_roots.contains(tree.root_page)) continue;
    std::vector<int> columns = database.ListIndexedColumns(tree.name);
    if (reader->FindSectionInfo(tree.root_page, kRowidColumn)) columns.push_back(kRowidColumn);
    for (const LeafAddress& leaf : database.ListLeaves(tree.root_page)) {
      ASSERT_NO_FATAL_FAILURE(ExpectExactLeaf(*database.pages, *reader, leaf, columns))
          << "tree=" << tree.name << " leaf_page=" << leaf.leaf_page;
    }
  }
}

inline std::string RepeatSql(int count, const std::string& insert) {
  return fmt::format(
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {}) {} FROM n;",
      count, insert);
}

}  // namespace coldpage
