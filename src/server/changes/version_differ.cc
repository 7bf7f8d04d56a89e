#include "server/changes/version_differ.h"

#include <algorithm>

#include "btree/virtual_table_definition.h"
#include "util/text.h"

namespace coldpage {
namespace {

constexpr size_t kPrefetchedTableCount = 16;
// Both versions of a record, and their JSON in a string that grows.
constexpr uint64_t kMemoryBytesPerRecordByte = 6;
// For the schema of the last version, and for the layouts of its tables.
constexpr uint64_t kMaxIdleCacheBytes = 256 * kKiB;

uint64_t EstimateSchemaBytes(std::span<const SchemaEntry> schema) {
  uint64_t byte_count = 0;
  for (const SchemaEntry& entry : schema) {
    byte_count += sizeof(entry) + entry.name.size() + entry.table_name.size() + entry.sql.size();
  }
  return byte_count;
}

void PrefetchStart(PageSource& pages, std::span<const PageNumber> page_numbers) {
  const size_t max_count = kPageBatchBytes / kPrefetchedTableCount / kDefaultPageSize;
  pages.PrefetchPages(page_numbers.first(std::min(page_numbers.size(), max_count)));
}

class EmptyPageSource final : public PageSource {
 public:
  uint32_t GetPageSize() const override { return kDefaultPageSize; }
  uint32_t GetPageCount() const override { return 0; }
  Result<Bytes> ReadPage(PageNumber page_number) override {
    return MakeError(StatusCode::kCorrupt, "an empty database has no page {}", page_number);
  }
};

bool IsOrdinaryTable(const SchemaEntry& entry) {
  return entry.type == "table" && !IsVirtualTable(entry);
}

}  // namespace

Status VersionDiffer::WriteChange(const Change& change, const BodyConsumer& write) {
  EmptyPageSource empty_pages;
  PageSource& base_pages = change.base != nullptr ? *change.base : empty_pages;
  const bool is_first_change = change.base == nullptr || !header_;
  if (is_first_change) {
    ASSIGN_OR_RETURN(ComparedVersion first, ReadComparedVersion(base_pages));
    header_ = first.header;
    schema_ = std::move(first.schema);
    visible_schema_ = SelectVisibleEntries(schema_);
  }
  const ComparedVersion base{base_pages, *header_, std::move(schema_)};
  ASSIGN_OR_RETURN(ComparedVersion next, ReadComparedVersion(change.pages));
  const uint64_t schema_bytes = EstimateSchemaBytes(base.schema) + EstimateSchemaBytes(next.schema);
  // The visible entries are copies of one schema, or of both after a change.
  RETURN_IF_ERROR(
      reserve_memory_(base.schema == next.schema ? schema_bytes / 2 * 3 : schema_bytes * 2));
  TreeDiff diff(base, next, change.changed_pages, recent_pages_);
  RETURN_IF_ERROR(diff.MarkAllOverflowOwners(change.list_recently_changed_pages));

  layout_parser_.emplace(next.header);
  // VACUUM raises the format, and can keep the schema's entries.
  if (base.header.schema_format != next.header.schema_format) layouts_by_sql_.clear();
  ChangeLineWriter writer(change.version, change.time, next.header.encoding, write);
  if (change.is_reset) RETURN_IF_ERROR(writer.WriteReset());
  std::optional<VisibleSchema> base_schema;  // Set if it differs, perhaps only in root pages.
  std::set<std::string> emptied_table_names;
  if (base.schema != next.schema) {
    base_schema = std::exchange(visible_schema_, SelectVisibleEntries(next.schema));
    layouts_by_sql_.clear();
    RETURN_IF_ERROR(WriteSchemaChange(diff, *base_schema, writer, emptied_table_names));
  }
  std::vector<TableChange> tables;
  for (const auto& [key, entry] : visible_schema_) {
    if (!IsOrdinaryTable(entry)) continue;
    TableChange& table = tables.emplace_back(TableChange{&entry});
    if (emptied_table_names.contains(entry.name)) continue;
    table.base_root_page = base_schema ? base_schema->at(key).root_page : entry.root_page;
  }
  // Otherwise those pages are still cached.
  if (is_first_change || base_schema) RETURN_IF_ERROR(PrefetchTables(diff, tables));
  RETURN_IF_ERROR(WriteTableChanges(diff, std::move(tables), writer));
  layout_parser_.reset();
  header_ = next.header;
  schema_ = std::move(next.schema);
  return writer.FinishVersion();
}

uint64_t VersionDiffer::ShrinkCaches() {
  uint64_t schema_bytes = 2 * EstimateSchemaBytes(schema_);
  if (schema_bytes > kMaxIdleCacheBytes) {
    schema_bytes = 0;
    header_.reset();
    std::vector<SchemaEntry>().swap(schema_);
    visible_schema_.clear();
  }
  uint64_t layout_bytes = 0;
  for (const auto& [sql, layout] : layouts_by_sql_) {
    layout_bytes += 2 * sql.size() + layout.columns.size() * sizeof(TableLayout::Column);
  }
  if (layout_bytes <= kMaxIdleCacheBytes) return schema_bytes + layout_bytes;
  layouts_by_sql_.clear();
  return schema_bytes;
}

VersionDiffer::VisibleSchema VersionDiffer::SelectVisibleEntries(
    std::span<const SchemaEntry> schema) const {
  const auto shadow_tables = FindShadowTables(schema);
  VisibleSchema visible_schema;
  for (const SchemaEntry& entry : schema) {
    const std::string table_name = ConvertToLowerCase(entry.table_name);
    const auto shadow_table = shadow_tables.find(entry.table_name);
    if (entry.sql.empty() || table_name.starts_with("sqlite_") ||
        (shadow_table != shadow_tables.end() && shadow_table->second.is_verified) ||
        (table_names_ && !table_names_->contains(table_name))) {
      continue;
    }
    visible_schema[{entry.type, entry.name}] = entry;
  }
  return visible_schema;
}

Result<const TableLayout*> VersionDiffer::ReadLayout(const SchemaEntry& table) {
  auto layout = layouts_by_sql_.find(table.sql);
  if (layout == layouts_by_sql_.end()) {
    ASSIGN_OR_RETURN(TableLayout read_layout, layout_parser_->ParseLayout(table));
    layout = layouts_by_sql_.emplace(table.sql, std::move(read_layout)).first;
  }
  return &layout->second;
}

Status VersionDiffer::WriteSchemaChange(TreeDiff& diff, const VisibleSchema& base_schema,
                                        ChangeLineWriter& writer,
                                        std::set<std::string>& emptied_table_names) {
  // A reader that replaces a table loses its indexes and triggers, so those are listed with it.
  std::set<std::string> changed_table_names;
  const auto is_in_both = [&](const VisibleSchema::key_type& key) {
    const auto base_entry = base_schema.find(key);
    const auto next_entry = visible_schema_.find(key);
    return base_entry != base_schema.end() && next_entry != visible_schema_.end() &&
           base_entry->second.sql == next_entry->second.sql;
  };
  for (const auto& [key, entry] : visible_schema_) {
    if (entry.type != "index" && entry.type != "trigger" && !is_in_both(key)) {
      changed_table_names.insert(ConvertToLowerCase(entry.name));
    }
  }
  const auto list_changes = [&](const VisibleSchema& schema) {
    std::vector<SchemaObjectChange> changes;
    for (const std::string_view type : {"table", "view", "index", "trigger"}) {
      for (const auto& [key, entry] : schema) {
        if (entry.type != type) continue;
        if (!is_in_both(key) ||
            changed_table_names.contains(ConvertToLowerCase(entry.table_name))) {
          changes.push_back({&entry});
        }
      }
    }
    return changes;
  };
  const std::vector<SchemaObjectChange> before = list_changes(base_schema);
  std::vector<SchemaObjectChange> after = list_changes(visible_schema_);
  for (auto& [entry, keeps_rows] : after) {
    if (!IsOrdinaryTable(*entry)) continue;
    keeps_rows = false;
    const auto base_entry = base_schema.find({entry->type, entry->name});
    if (base_entry != base_schema.end() && IsOrdinaryTable(base_entry->second)) {
      ASSIGN_OR_RETURN(const TableLayout* earlier, ReadLayout(base_entry->second));
      ASSIGN_OR_RETURN(const TableLayout* layout, ReadLayout(*entry));
      // A rebuild can have the same layout, but the old rows need not satisfy its types and
      // constraints, and its defaults need not be constant. Unchanged pages rule that out.
      ASSIGN_OR_RETURN(const TreeDifference pages,
                       diff.CompareTrees(base_entry->second.root_page, entry->root_page));
      keeps_rows = pages.IsEmpty() && layout->IsExtensionOf(*earlier);
    }
    if (!*keeps_rows) emptied_table_names.insert(entry->name);
  }
  return before.empty() && after.empty() ? Status() : writer.WriteSchemaChange(before, after);
}

Status VersionDiffer::PrefetchTables(const TreeDiff& diff, std::span<const TableChange> tables) {
  std::vector<PageNumber> base_roots;
  std::vector<PageNumber> next_roots;
  for (const TableChange& table : tables) {
    base_roots.push_back(table.base_root_page);
    next_roots.push_back(table.entry->root_page);
  }
  const ComparedVersion& base = diff.GetBase();
  RETURN_IF_ERROR(PrefetchFirstLeaves(base.pages, base.header.usable_size, base_roots));
  return PrefetchFirstLeaves(diff.GetNext().pages, diff.GetNext().header.usable_size, next_roots);
}

Status VersionDiffer::WriteTableChanges(TreeDiff& diff, std::vector<TableChange> tables,
                                        ChangeLineWriter& writer) {
  for (TableChange& table : tables) {
    ASSIGN_OR_RETURN(table.pages, diff.CompareTrees(table.base_root_page, table.entry->root_page));
  }
  std::erase_if(tables, [](const TableChange& table) { return table.pages.IsEmpty(); });
  for (size_t index = 0; index < tables.size(); ++index) {
    const auto& [entry, base_root_page, pages] = tables[index];
    // One round serves many small tables.
    if (index % kPrefetchedTableCount == 0) {
      const auto following = std::span(tables).subspan(index);
      for (const auto& table : following.first(std::min(following.size(), kPrefetchedTableCount))) {
        PrefetchStart(diff.GetBase().pages, table.pages.base_pages);
        PrefetchStart(diff.GetNext().pages, table.pages.next_pages);
      }
    }
    ASSIGN_OR_RETURN(const TableLayout* layout, ReadLayout(*entry));
    const auto write_row = [&](const TableRow* before, const TableRow* after) {
      return writer.WriteRowChange(tables[index].entry->name, *layout, before, after);
    };
    const auto reserve_record = [this](uint64_t record_bytes) {
      return reserve_memory_(kMemoryBytesPerRecordByte * record_bytes);
    };
    RETURN_IF_ERROR(VisitRowChanges(diff, {*layout, base_root_page, entry->root_page, pages},
                                    {write_row, reserve_record}));
  }
  return {};
}

}  // namespace coldpage
