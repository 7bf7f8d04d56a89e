// The code that parses SQLite's own formats: B-tree pages, whole files and bytecode.

#include <algorithm>
#include <random>

#include "btree/compare.h"
#include "btree/record.h"
#include "btree/row_diff.h"
#include "btree/row_filter.h"
#include "btree/tree.h"
#include "sqlite_file/sqlite_file.h"
#include "tests/fuzz/sample_database.h"
#include "tests/support/memory_page_source.h"
#include "tests/support/test_files.h"

namespace coldpage::fuzz {
namespace {

constexpr size_t kMaxPageChangeBytes = 1024;

Inputs CreateSampleFiles() {
  return {CreateSampleFile(60),
          CreateSampleFile(20, "PRAGMA encoding = UTF16be; PRAGMA auto_vacuum = INCREMENTAL;")};
}

void ReadCells(PageSource& pages, const DatabaseHeader& header, PageNumber page_number) {
  const Bytes image = *pages.ReadPage(page_number);
  const auto page = BtreePage::Parse(image.view(), page_number, header.usable_size);
  if (!page) return;
  if (page->IsTable()) COLDPAGE_CHECK(page->FindRowidLowerBound(40) <= page->GetCellCount());
  Value previous;
  for (size_t index = 0; index <= page->GetCellCount(); ++index) {
    std::ignore = page->GetChild(index);
    const std::optional<Cell> cell = page->GetCell(index);
    if (!cell) continue;
    std::ignore = ListOverflowPages(pages, *cell);
    std::ignore = ReadPayload(pages, header.usable_size, *cell);
    std::ignore = ReadLastRecordColumn(cell->local_payload);
    std::ignore = CountLocalColumns(cell->local_payload);
    for (RecordReader reader(cell->local_payload); reader.HasNext();) {
      const Value value = reader.ReadNext();
      std::ignore =
          CompareValues(value, previous, static_cast<Collation>(index % 4), header.encoding);
      previous = value;
    }
  }
}

// Reads the changed rows of the tables `a` and `b`.
void CompareRows(PageSource& base_pages, PageSource& next_pages) {
  const Result<ComparedVersion> base = ReadComparedVersion(base_pages);
  const Result<ComparedVersion> next = ReadComparedVersion(next_pages);
  if (!base.ok() || !next.ok()) return;
  std::vector<PageNumber> changed_pages;
  for (PageNumber page = 1; page <= next_pages.GetPageCount(); ++page) {
    if (page > base_pages.GetPageCount() ||
        base_pages.ReadPage(page)->view() != next_pages.ReadPage(page)->view()) {
      changed_pages.push_back(page);
    }
  }
  RecentPages recent_pages;
  TreeDiff diff(*base, *next, changed_pages, recent_pages);
  if (!diff.MarkAllOverflowOwners().ok()) return;
  const RowChangeVisitor visitor{[](const TableRow*, const TableRow*) { return Status(); },
                                 [](uint64_t) { return Status(); }};
  for (const std::string_view name : {"a", "b"}) {
    const auto base_table = std::ranges::find(base->schema, name, &SchemaEntry::name);
    const auto table = std::ranges::find(next->schema, name, &SchemaEntry::name);
    if (base_table == base->schema.end() || table == next->schema.end()) continue;
    const auto layout = TableLayoutParser(next->header).ParseLayout(*table);
    const auto pages = diff.CompareTrees(base_table->root_page, table->root_page);
    if (!layout.ok() || !pages.ok()) continue;
    std::ignore =
        VisitRowChanges(diff, {*layout, base_table->root_page, table->root_page, *pages}, visitor);
  }
}

bool FuzzBtree(std::string_view input) {
  const Result<DatabaseHeader> header = ParseDatabaseHeader(input);
  if (!header.ok() || input.size() < header->page_size) return false;
  MemoryPageSource pages{std::string(input)};
  for (PageNumber page_number = 1; page_number <= pages.GetPageCount(); ++page_number) {
    ReadCells(pages, *header, page_number);
    std::ignore = ListTreePages(pages, header->usable_size, page_number);
  }
  std::ignore = FilterTableRows(pages, *header, 1,
                                {2, [](std::string_view name) { return name.size() % 2 == 0; }});
  static const Inputs valid_files = CreateSampleFiles();
  MemoryPageSource valid_pages(valid_files[header->encoding == TextEncoding::kUtf8 ? 0 : 1]);
  CompareRows(valid_pages, pages);
  CompareRows(pages, valid_pages);
  return ReadSchema(pages, *header).ok();
}

// Whatever import accepts keeps its bytes through a commit, a flush and a compaction.
bool FuzzImport(std::string_view input) {
  static const TemporaryDirectory directory;
  static const std::string valid_file = CreateSampleFiles().front();
  const std::string path = directory.GetPath("input.db");
  WriteTestFile(path, input);
  const Result<std::unique_ptr<PageSource>> pages = OpenSqliteFile(path);
  if (!pages.ok()) return false;
  std::string file;
  for (PageNumber page_number = 1; page_number <= (*pages)->GetPageCount(); ++page_number) {
    const Result<Bytes> page = (*pages)->ReadPage(page_number);
    if (!page.ok()) return false;
    file += page->view();
  }
  PackedDatabase database({}, 1);
  database.ImportPages(**pages);
  COLDPAGE_CHECK(ReadAllPages(database.LoadColdSnapshot()) == file);
  if ((*pages)->GetPageSize() != kSamplePageSize) return true;

  auto repair = MemoryPageChanges::CompareFiles(file, valid_file, kSamplePageSize);
  database.Commit(repair);
  database.Rewrite(RewriteKind::kFlush);
  auto damage = MemoryPageChanges::CompareFiles(valid_file, file, kSamplePageSize);
  database.Commit(damage);
  database.Rewrite(RewriteKind::kCompaction);
  COLDPAGE_CHECK(ReadAllPages(database.LoadColdSnapshot()) == file);
  return true;
}

// An input selects a statement with its first byte. The rest changes the sample database, in a
// commit: it is a sequence of a 3-byte offset and a new byte.
bool FuzzInterpreterPages(std::string_view input) {
  static const std::string valid_file = ReadAllPages(GetSampleDatabase().GetSnapshot());
  static const std::vector<BoundStatement> statements = ListSampleStatements();
  if (input.empty() || input.size() > kMaxPageChangeBytes) return false;
  const BoundStatement& statement = statements[static_cast<uint8_t>(input[0]) % statements.size()];
  std::string file = valid_file;
  for (input.remove_prefix(1); input.size() >= 4; input.remove_prefix(4)) {
    file[(LoadBigEndian32(input.data()) >> 8) % file.size()] = input[3];
  }
  PackedDatabase& database = GetSampleDatabase();
  const Content valid_content = database.GetContent();
  auto changes = MemoryPageChanges::CompareFiles(valid_file, file, kSamplePageSize);
  database.Commit(changes);
  RunInterpreter(database, {&statement, 1});
  database.SetContent(valid_content);
  return true;
}

Inputs CreatePageChanges() {
  std::mt19937_64 generator(1);
  Inputs inputs;
  for (size_t index = 0; index < ListSampleStatements().size(); ++index) {
    std::string& input = inputs.emplace_back(1, static_cast<char>(index));
    while (input.size() < kMaxPageChangeBytes / 4) input += static_cast<char>(generator());
  }
  return inputs;
}

Inputs CreateInterpreterSqlTexts() {
  Inputs inputs;
  for (const BoundStatement& statement : ListSampleStatements()) inputs.push_back(statement.sql);
  return inputs;
}

bool FuzzInterpreterSql(std::string_view input) {
  const BoundStatement statement{std::string(input), {int64_t{18}, "name 0", 0.5, Blob{"b"}}};
  RunInterpreter(GetSampleDatabase(), {&statement, 1});
  return true;
}

}  // namespace

std::vector<FuzzTarget> ListSqliteTargets() {
  return {{"btree", CreateSampleFiles, FuzzBtree},
          {"import", CreateSampleFiles, FuzzImport},
          {"interpreter_pages", CreatePageChanges, FuzzInterpreterPages},
          {"interpreter_sql", CreateInterpreterSqlTexts, FuzzInterpreterSql}};
}

}  // namespace coldpage::fuzz
