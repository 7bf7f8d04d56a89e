#include "vfs/checks/fts5_guard.h"

#include "btree/sqlite_coding.h"
#include "util/checksum.h"
#include "util/sqlite_api.h"
#include "vfs/checks/fts5_scan.h"

namespace coldpage {
namespace {

constexpr uint32_t kNewFts5MergeVersion = 3'044'000;
constexpr std::string_view kDataTableSuffix = "_data";

Status WriteHashField(WriteBuffer& changes, uint32_t hash) {
  std::string field(sizeof(hash), '\0');
  StoreBigEndian32(field.data(), hash);
  return changes.Write(kFts5HashFieldOffset, field);
}

struct IndexStructure {
  SchemaEntry data_table;
  std::string record;
  size_t segment_count = 0;
};

// Returns zero if no index has several segments.
uint32_t HashStructures(const std::vector<IndexStructure>& structures) {
  uint64_t sum = 0;
  for (const IndexStructure& structure : structures) {
    if (structure.segment_count > 1) sum += ComputeChecksum(structure.record);
  }
  return sum == 0 ? 0 : std::max(static_cast<uint32_t>(sum), uint32_t{1});
}

Result<std::vector<IndexStructure>> ReadStructures(PageSource& pages, const Schema& schema) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  std::vector<IndexStructure> structures;
  for (const SchemaEntry& table : schema.fts5_data_tables) {
    ASSIGN_OR_RETURN(
        const std::string record,
        ReadFts5Record(pages, header.usable_size, table.root_page, Fts5Structure::kRowid));
    structures.push_back({table, record, ParseFts5Structure(record).segment_count});
  }
  return structures;
}

// Returns false for an index that was dropped or emptied.
bool IsModified(const IndexStructure& before, const std::vector<IndexStructure>& new_structures) {
  auto after = std::ranges::find(new_structures, before.data_table.name,
                                 [](const IndexStructure& other) { return other.data_table.name; });
  if (after == new_structures.end()) {  // The table was renamed or dropped.
    after =
        std::ranges::find(new_structures, before.data_table.root_page,
                          [](const IndexStructure& other) { return other.data_table.root_page; });
  }
  return after != new_structures.end() && after->segment_count != 0 &&
         after->record != before.record;
}

}  // namespace

Result<std::vector<std::string>> ListIncompatibleFts5Tables(PageSource& pages) {
  ASSIGN_OR_RETURN(const SchemaPointer schema, ReadSchemaFacts(pages));
  ASSIGN_OR_RETURN(const std::vector<IndexStructure> structures, ReadStructures(pages, *schema));
  std::vector<std::string> names;
  for (const auto& [table, record, segment_count] : structures) {
    if (segment_count <= 1) continue;
    ASSIGN_OR_RETURN(
        const bool is_incompatible,
        HasUnflaggedFts5Replacement(pages, table.root_page, table.sql, ParseFts5Structure(record)));
    if (is_incompatible)
      names.emplace_back(table.name, 0, table.name.size() - kDataTableSuffix.size());
  }
  return names;
}

Status CheckFts5Commit(const CommitSchemas& schemas, const DatabaseVersion& base,
                       WriteBuffer& changes) {
  if (std::cmp_greater_equal(sqlite3_libversion_number(), kNewFts5MergeVersion) || !base.snapshot ||
      base.snapshot->GetPageCount() == 0 || changes.GetPageCount() == 0) {
    return {};
  }
  const std::unique_ptr<PageSource> base_pages = CreatePageSource(base.snapshot, {});
  ASSIGN_OR_RETURN(const Bytes first_page, base_pages->ReadPage(1));
  ASSIGN_OR_RETURN(std::vector<IndexStructure> unverified,
                   ReadStructures(*base_pages, *schemas.base));
  ASSIGN_OR_RETURN(const std::vector<IndexStructure> new_structures,
                   ReadStructures(changes, *schemas.next));
  if (new_structures.empty()) return {};

  if (LoadBigEndian32(&first_page.view()[kFts5HashFieldOffset]) == HashStructures(unverified)) {
    unverified.clear();
  }
  std::erase_if(unverified, [](const IndexStructure& before) { return before.segment_count <= 1; });
  const auto is_modified = [&](const IndexStructure& before) {
    return IsModified(before, new_structures);
  };
  if (!unverified.empty() && std::ranges::none_of(unverified, is_modified)) return {};
  // A backup, which copies the indexes of another file, changes the schema cookie.
  bool is_verified = schemas.base == schemas.next;
  for (const IndexStructure& before : unverified) {
    const SchemaEntry& table = before.data_table;
    ASSIGN_OR_RETURN(const bool is_incompatible,
                     HasUnflaggedFts5Replacement(*base_pages, table.root_page, table.sql,
                                                 ParseFts5Structure(before.record)));
    if (!is_incompatible) continue;
    is_verified = false;
    if (!is_modified(before)) continue;
    std::string_view name = table.name;
    name.remove_suffix(kDataTableSuffix.size());
    return MakeError(StatusCode::kUnsupported,
                     "SQLite {} can corrupt FTS5 table {:?}, because its index has entries as "
                     "SQLite 3.44 or later merges them; use 3.44 or later, or first run the "
                     "table's 'optimize' command on a node or in the CLI",
                     sqlite3_libversion(), name);
  }
  return is_verified ? WriteHashField(changes, HashStructures(new_structures)) : Status();
}

}  // namespace coldpage
