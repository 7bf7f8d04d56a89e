#include "vfs/fts5_guard.h"

#include <set>

#include "btree/record.h"
#include "btree/sqlite_coding.h"
#include "btree/virtual_table_definition.h"
#include "prefetch/virtual_tables/fts5_structure.h"
#include "util/checksum.h"
#include "util/sqlite_api.h"

namespace coldpage {
namespace {

constexpr uint32_t kNewFts5MergeVersion = 3'044'000;
constexpr std::string_view kDataTableSuffix = "_data";
// In the header's field, zero means that no older SQLite has set it.
constexpr uint32_t kWrittenByNewerVersion = 1;
constexpr uint32_t kMinStructureHash = 2;

bool HasOlderWriter(std::string_view header) {
  return LoadBigEndian32(&header[kWriterVersionOffset]) < kNewFts5MergeVersion;
}

Status WriteHashField(WriteBuffer& changes, uint32_t hash) {
  std::string field(sizeof(hash), '\0');
  StoreBigEndian32(field.data(), hash);
  return changes.Write(kFts5HashFieldOffset, field);
}

Result<std::vector<SchemaEntry>> ListFts5DataTables(PageSource& pages,
                                                    const DatabaseHeader& header) {
  Result<std::vector<SchemaEntry>> entries = ReadSchema(pages, header);
  if (entries.status().code() == StatusCode::kCorrupt) return std::vector<SchemaEntry>();
  RETURN_IF_ERROR(entries);
  std::set<std::string> names;
  for (const SchemaEntry& entry : *entries) {
    if (IsVirtualTable(entry) && VirtualTableDefinition(entry).IsFts5()) {
      names.insert(entry.name + std::string(kDataTableSuffix));
    }
  }
  std::erase_if(*entries, [&](const SchemaEntry& entry) { return !names.contains(entry.name); });
  return entries;
}

// Returns an empty record if the row is missing or the tree is malformed.
Result<std::string> ReadStructureRecord(PageSource& pages, uint32_t usable_size,
                                        PageNumber page_number) {
  for (size_t depth = 0;
       depth < kMaxTreeDepth && page_number != 0 && page_number <= pages.GetPageCount(); ++depth) {
    ASSIGN_OR_RETURN(const Bytes image, pages.ReadPage(page_number));
    const auto page = BtreePage::Parse(image.view(), page_number, usable_size);
    if (!page || !page->IsTable()) break;
    const size_t cell_index = page->FindRowidLowerBound(Fts5Structure::kRowid);
    page_number = page->GetChild(cell_index);
    const std::optional<Cell> cell = page->GetCell(cell_index);
    if (!page->IsLeaf() || !cell || cell->rowid != Fts5Structure::kRowid) continue;
    ASSIGN_OR_RETURN(const std::string row, ReadPayload(pages, usable_size, *cell));
    return std::string(ReadLastRecordColumn(row).bytes);
  }
  return std::string();
}

}  // namespace

uint32_t Fts5Guard::HashStructures(const std::vector<Structure>& structures) {
  uint64_t sum = 0;
  for (const Structure& structure : structures) {
    if (structure.segment_count > 1) sum += ComputeChecksum(structure.record);
  }
  return sum == 0 ? 0 : std::max(static_cast<uint32_t>(sum), kMinStructureHash);
}

Result<std::vector<Fts5Guard::Structure>> Fts5Guard::ReadStructures(PageSource& pages) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  if (schema_cookie_ != header.schema_cookie) {
    ASSIGN_OR_RETURN(data_tables_, ListFts5DataTables(pages, header));
    schema_cookie_ = header.schema_cookie;
  }
  std::vector<Structure> structures;
  for (const SchemaEntry& table : data_tables_) {
    ASSIGN_OR_RETURN(const std::string record,
                     ReadStructureRecord(pages, header.usable_size, table.root_page));
    structures.push_back({table, record, ParseFts5Structure(record).segment_count});
  }
  return structures;
}

Status Fts5Guard::PreserveHash(PageSource& base_pages, std::string_view base_header,
                               WriteBuffer& changes) {
  uint32_t hash = LoadBigEndian32(&base_header[kFts5HashFieldOffset]);
  if (hash == 0 && HasOlderWriter(base_header)) {
    // After an error, the missing hash only makes an older SQLite refuse its writes.
    const Result<std::vector<Structure>> structures = ReadStructures(base_pages);
    if (structures.ok()) hash = HashStructures(*structures);
  }
  return hash == 0 ? Status() : WriteHashField(changes, hash);
}

Status Fts5Guard::CheckCommit(const DatabaseVersion& base, WriteBuffer& changes) {
  if (!base.snapshot || base.snapshot->GetPageCount() == 0 || changes.GetPageCount() == 0) {
    return {};
  }
  if (std::exchange(lineage_id_, base.lineage_id) != base.lineage_id) schema_cookie_.reset();
  const std::unique_ptr<PageSource> base_pages = CreatePageSource(base.snapshot, {});
  ASSIGN_OR_RETURN(const Bytes first_page, base_pages->ReadPage(1));
  if (std::cmp_greater_equal(sqlite3_libversion_number(), kNewFts5MergeVersion)) {
    return PreserveHash(*base_pages, first_page.view(), changes);
  }
  ASSIGN_OR_RETURN(const std::vector<Structure> old_structures, ReadStructures(*base_pages));
  ASSIGN_OR_RETURN(const std::vector<Structure> new_structures, ReadStructures(changes));
  if (new_structures.empty()) return {};

  const uint32_t stored_hash = LoadBigEndian32(&first_page.view()[kFts5HashFieldOffset]);
  const bool is_compatible = stored_hash == 0 ? HasOlderWriter(first_page.view())
                                              : stored_hash == HashStructures(old_structures);
  uint32_t new_hash = HashStructures(new_structures);
  for (const Structure& before : old_structures) {
    if (is_compatible || before.segment_count <= 1) continue;
    auto after = std::ranges::find(new_structures, before.data_table.name,
                                   [](const Structure& other) { return other.data_table.name; });
    if (after == new_structures.end()) {  // The table was renamed or dropped.
      after = std::ranges::find(new_structures, before.data_table.root_page,
                                [](const Structure& other) { return other.data_table.root_page; });
    }
    if (after == new_structures.end() || after->segment_count == 0) continue;
    new_hash = kWrittenByNewerVersion;
    if (after->record == before.record) continue;
    std::string_view name = before.data_table.name;
    name.remove_suffix(kDataTableSuffix.size());
    return MakeError(StatusCode::kUnsupported,
                     "SQLite {} can corrupt FTS5 table {:?}, because SQLite 3.44 or later has "
                     "written this database's FTS5 indexes; use 3.44 or later, or first run the "
                     "'optimize' command of each FTS5 table on a node or in the CLI",
                     sqlite3_libversion(), name);
  }
  return WriteHashField(changes, new_hash);
}

}  // namespace coldpage
