#include "vfs/checks/fts5_guard.h"

#include "btree/error_recording_source.h"
#include "btree/sqlite_coding.h"
#include "btree/virtual_table_definition.h"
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

// The `sql` of each entry is that of its virtual table.
Result<std::vector<SchemaEntry>> ListFts5DataTables(PageSource& pages,
                                                    const DatabaseHeader& header) {
  Result<std::vector<SchemaEntry>> entries =
      ReadUnlessMalformed(pages, [&](PageSource& source) { return ReadSchema(source, header); });
  RETURN_IF_ERROR(entries);
  const auto shadow_tables = FindShadowTables(*entries);
  std::vector<SchemaEntry> data_tables;
  for (const SchemaEntry& entry : *entries) {
    const auto shadow = shadow_tables.find(entry.name);
    if (entry.type != "table" || shadow == shadow_tables.end()) continue;
    if (!shadow->second.is_verified || shadow->second.suffix != "data") continue;
    data_tables.emplace_back(entry).sql = shadow->second.virtual_table->sql;
  }
  return data_tables;
}

}  // namespace

uint32_t Fts5Guard::HashStructures(const std::vector<Structure>& structures) {
  uint64_t sum = 0;
  for (const Structure& structure : structures) {
    if (structure.segment_count > 1) sum += ComputeChecksum(structure.record);
  }
  return sum == 0 ? 0 : std::max(static_cast<uint32_t>(sum), uint32_t{1});
}

Result<std::vector<Fts5Guard::Structure>> Fts5Guard::ReadStructures(PageSource& pages) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  if (schema_cookie_ != header.schema_cookie) {
    ASSIGN_OR_RETURN(data_tables_, ListFts5DataTables(pages, header));
    schema_cookie_ = header.schema_cookie;
  }
  std::vector<Structure> structures;
  for (const SchemaEntry& table : data_tables_) {
    ASSIGN_OR_RETURN(
        const std::string record,
        ReadFts5Record(pages, header.usable_size, table.root_page, Fts5Structure::kRowid));
    structures.push_back({table, record, ParseFts5Structure(record).segment_count});
  }
  return structures;
}

bool Fts5Guard::IsModified(const Structure& before, const std::vector<Structure>& new_structures) {
  auto after = std::ranges::find(new_structures, before.data_table.name,
                                 [](const Structure& other) { return other.data_table.name; });
  if (after == new_structures.end()) {  // The table was renamed or dropped.
    after = std::ranges::find(new_structures, before.data_table.root_page,
                              [](const Structure& other) { return other.data_table.root_page; });
  }
  return after != new_structures.end() && after->segment_count != 0 &&
         after->record != before.record;
}

Result<std::vector<std::string>> Fts5Guard::ListIncompatibleTables(PageSource& pages) {
  ASSIGN_OR_RETURN(const std::vector<Structure> structures, ReadStructures(pages));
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

Status Fts5Guard::CheckCommit(const DatabaseVersion& base, WriteBuffer& changes) {
  if (std::cmp_greater_equal(sqlite3_libversion_number(), kNewFts5MergeVersion) || !base.snapshot ||
      base.snapshot->GetPageCount() == 0 || changes.GetPageCount() == 0) {
    return {};
  }
  if (std::exchange(lineage_id_, base.lineage_id) != base.lineage_id) schema_cookie_.reset();
  const std::unique_ptr<PageSource> base_pages = CreatePageSource(base.snapshot, {});
  ASSIGN_OR_RETURN(const Bytes first_page, base_pages->ReadPage(1));
  ASSIGN_OR_RETURN(std::vector<Structure> unverified, ReadStructures(*base_pages));
  const std::optional<uint32_t> base_schema_cookie = schema_cookie_;
  ASSIGN_OR_RETURN(const std::vector<Structure> new_structures, ReadStructures(changes));
  if (new_structures.empty()) return {};

  if (LoadBigEndian32(&first_page.view()[kFts5HashFieldOffset]) == HashStructures(unverified)) {
    unverified.clear();
  }
  std::erase_if(unverified, [](const Structure& before) { return before.segment_count <= 1; });
  const auto is_modified = [&](const Structure& before) {
    return IsModified(before, new_structures);
  };
  if (!unverified.empty() && std::ranges::none_of(unverified, is_modified)) return {};
  // A backup, which copies the indexes of another file, changes the schema cookie.
  bool is_verified = schema_cookie_ == base_schema_cookie;
  for (const Structure& before : unverified) {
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
