#include "vfs/checks/schema_cache.h"

#include <algorithm>

#include "btree/error_recording_source.h"
#include "btree/sqlite_coding.h"
#include "btree/virtual_table_definition.h"

namespace coldpage {
namespace {

// Collects the numbers of the pages that are read. Not thread-safe.
class PageNumberRecorder final : public PageSource {
 public:
  explicit PageNumberRecorder(PageSource& pages) : pages_(pages) {}

  uint32_t GetPageSize() const override { return pages_.GetPageSize(); }
  uint32_t GetPageCount() const override { return pages_.GetPageCount(); }
  void PrefetchPages(std::span<const PageNumber> page_numbers) override {
    pages_.PrefetchPages(page_numbers);
  }
  Result<Bytes> ReadPage(PageNumber page_number) override {
    page_numbers_.insert(page_number);
    return pages_.ReadPage(page_number);
  }
  const std::set<PageNumber>& GetPageNumbers() const { return page_numbers_; }

 private:
  PageSource& pages_;
  std::set<PageNumber> page_numbers_;
};

Result<std::vector<SchemaEntry>> ReadSchemaEntries(PageSource& pages) {
  if (pages.GetPageCount() == 0) return std::vector<SchemaEntry>();
  return ReadUnlessMalformed(pages, [](PageSource& source) -> Result<std::vector<SchemaEntry>> {
    ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(source));
    return ReadSchema(source, header);
  });
}

Result<uint32_t> ReadSchemaCookie(PageSource& pages) {
  ASSIGN_OR_RETURN(const Bytes first_page, pages.ReadPage(1));
  return LoadBigEndian32(&first_page.view()[kSchemaCookieOffset]);
}

std::vector<SchemaEntry> ListFts5DataTables(std::span<const SchemaEntry> entries) {
  std::vector<SchemaEntry> data_tables;
  if (std::ranges::none_of(entries, IsVirtualTable)) return data_tables;
  const auto shadow_tables = FindShadowTables(entries);
  for (const SchemaEntry& entry : entries) {
    const auto shadow = shadow_tables.find(entry.name);
    if (entry.type != "table" || shadow == shadow_tables.end()) continue;
    if (!shadow->second.is_verified || shadow->second.suffix != "data") continue;
    data_tables.emplace_back(entry).sql = shadow->second.virtual_table->sql;
  }
  return data_tables;
}

bool IsRtree(const SchemaEntry& entry) {
  return IsVirtualTable(entry) && VirtualTableDefinition(entry).IsRtree();
}

SchemaPointer DescribeSchema(std::span<const SchemaEntry> entries) {
  const auto migrations = std::ranges::find(entries, kMigrationTableName, &SchemaEntry::name);
  return std::make_shared<const Schema>(
      Schema{ListComputedIndexes(entries), ListFts5DataTables(entries),
             migrations == entries.end() ? 0 : migrations->root_page, GetSchemaBytes(entries),
             std::ranges::any_of(entries, IsRtree)});
}

}  // namespace

std::optional<SchemaId> FindSchemaId(const DatabaseVersion& version) {
  const Result<DatabaseHeader> header =
      ParseDatabaseHeader(version.snapshot->FindResidentPage(1).view());
  if (!header.ok()) return std::nullopt;
  return SchemaId{version.lineage_id, header->schema_cookie};
}

Result<SchemaPointer> ReadSchemaFacts(PageSource& pages) {
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> entries, ReadSchemaEntries(pages));
  return DescribeSchema(entries);
}

Result<SchemaPointer> SchemaCache::ReadVersionSchema(const DatabaseVersion& version) {
  if (!version.snapshot || version.snapshot->GetPageCount() == 0) {
    DiscardSchema();
    return DescribeSchema({});
  }
  const std::unique_ptr<PageSource> pages = CreatePageSource(version.snapshot, {});
  ASSIGN_OR_RETURN(const uint32_t cookie, ReadSchemaCookie(*pages));
  if (id_ == SchemaId{version.lineage_id, cookie}) return schema_;
  DiscardSchema();
  const SharedSchema entries = version.snapshot->FindSharedSchema();
  ASSIGN_OR_RETURN(schema_, entries ? DescribeSchema(*entries) : ReadSchemaFacts(*pages));
  id_ = {version.lineage_id, cookie};
  return schema_;
}

Result<CommitSchemas> SchemaCache::ReadCommitSchemas(const DatabaseVersion& base,
                                                     PageSource& changes) {
  ASSIGN_OR_RETURN(const SchemaPointer base_schema, ReadVersionSchema(base));
  if (id_ && changes.GetPageCount() > 0) {
    ASSIGN_OR_RETURN(const uint32_t cookie, ReadSchemaCookie(changes));
    if (cookie == id_->cookie) return CommitSchemas{base_schema, base_schema};
  }
  ASSIGN_OR_RETURN(const SchemaPointer next_schema, ReadSchemaFacts(changes));
  if (next_schema->byte_count > std::max(kMaxSchemaBytes, base_schema->byte_count)) {
    return MakeSchemaSizeError(kMaxSchemaBytes).AddContext("the transaction was not saved");
  }
  return CommitSchemas{base_schema, next_schema};
}

Result<bool> SchemaCache::HasSchemaChanged(const DatabaseVersion& base, PageChanges& changes) {
  RETURN_IF_ERROR(ReadVersionSchema(base));
  const std::unique_ptr<PageSource> base_pages = CreatePageSource(base.snapshot, {});
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(*base_pages));
  // Another connection's auto-vacuum moves these pages without changing the cookie.
  if (!schema_pages_ || header.is_auto_vacuum) {
    PageNumberRecorder recorder(*base_pages);
    RETURN_IF_ERROR(ReadSchemaEntries(recorder));
    schema_pages_ = recorder.GetPageNumbers();
    schema_pages_->erase(1);
  }
  ASSIGN_OR_RETURN(const Bytes base_root, base_pages->ReadPage(1));
  ASSIGN_OR_RETURN(const Bytes new_root, changes.ReadPage(1));
  const auto is_schema_page = [this](PageNumber number) { return schema_pages_->contains(number); };
  if (base_root.view().substr(kDatabaseHeaderSize) == new_root.view().substr(kDatabaseHeaderSize) &&
      std::ranges::none_of(changes.ListChangedPages(), is_schema_page)) {
    return false;
  }
  // Auto-vacuum moves these pages, and a rollback to a savepoint rewrites them.
  schema_pages_.reset();
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> base_entries, ReadSchemaEntries(*base_pages));
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> new_entries, ReadSchemaEntries(changes));
  return base_entries != new_entries;
}

}  // namespace coldpage
