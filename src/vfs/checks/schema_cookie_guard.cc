#include "vfs/checks/schema_cookie_guard.h"

#include <algorithm>

#include "btree/error_recording_source.h"
#include "btree/sqlite_coding.h"
#include "btree/tree.h"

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
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  return ReadUnlessMalformed(pages, [&](PageSource& source) { return ReadSchema(source, header); });
}

bool IsResettingDatabase(sqlite3* connection) {
  int is_enabled = 0;
  sqlite3_db_config(connection, SQLITE_DBCONFIG_RESET_DATABASE, -1, &is_enabled);
  return is_enabled != 0;
}

}  // namespace

Result<bool> SchemaCookieGuard::HasSchemaChanged(PageSource& base_pages,
                                                 const DatabaseHeader& header,
                                                 WriteBuffer& changes) {
  // Another connection's auto-vacuum moves these pages without changing the cookie.
  if (schema_cookie_ != header.schema_cookie || header.is_auto_vacuum) {
    PageNumberRecorder recorder(base_pages);
    RETURN_IF_ERROR(ReadSchemaEntries(recorder));
    schema_pages_ = recorder.GetPageNumbers();
    schema_pages_.erase(1);
    schema_cookie_ = header.schema_cookie;
  }
  ASSIGN_OR_RETURN(const Bytes base_root, base_pages.ReadPage(1));
  ASSIGN_OR_RETURN(const Bytes new_root, changes.ReadPage(1));
  const auto is_schema_page = [this](PageNumber number) { return schema_pages_.contains(number); };
  if (base_root.view().substr(kDatabaseHeaderSize) == new_root.view().substr(kDatabaseHeaderSize) &&
      std::ranges::none_of(changes.ListChangedPages(), is_schema_page)) {
    return false;
  }
  // Auto-vacuum moves these pages, and a rollback to a savepoint rewrites them.
  schema_cookie_.reset();
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> base_entries, ReadSchemaEntries(base_pages));
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> new_entries, ReadSchemaEntries(changes));
  const auto get_fields = [](const SchemaEntry& entry) {
    return std::tie(entry.type, entry.name, entry.table_name, entry.root_page, entry.sql);
  };
  return !std::ranges::equal(base_entries, new_entries, {}, get_fields, get_fields);
}

Result<uint32_t> SchemaCookieGuard::UpdateHeader(const DatabaseVersion& base, sqlite3* connection,
                                                 WriteBuffer& changes) {
  if (base.snapshot->GetPageCount() == 0 || changes.GetPageCount() == 0) return 0U;
  if (std::exchange(lineage_id_, base.lineage_id) != base.lineage_id) schema_cookie_.reset();
  const std::unique_ptr<PageSource> base_pages = CreatePageSource(base.snapshot, {});
  ASSIGN_OR_RETURN(const DatabaseHeader base_header, ReadDatabaseHeader(*base_pages));
  ASSIGN_OR_RETURN(const DatabaseHeader new_header, ReadDatabaseHeader(changes));
  const auto increase = static_cast<int32_t>(new_header.schema_cookie - base_header.schema_cookie);
  if (increase > 0) return 0U;
  if (increase == 0) {
    ASSIGN_OR_RETURN(const bool has_changed, HasSchemaChanged(*base_pages, base_header, changes));
    if (!has_changed) return 0U;
  } else if (!IsResettingDatabase(connection)) {
    return MakeError(StatusCode::kUnsupported,
                     "the commit would lower schema_version from {} to {}, and other connections "
                     "could then use an outdated schema; store an application's version number "
                     "with PRAGMA user_version",
                     base_header.schema_cookie, new_header.schema_cookie);
  }
  const uint32_t raised_cookie = base_header.schema_cookie + 1;
  std::string field(sizeof(raised_cookie), '\0');
  StoreBigEndian32(field.data(), raised_cookie);
  RETURN_IF_ERROR(changes.Write(kSchemaCookieOffset, field));
  return raised_cookie - new_header.schema_cookie;
}

}  // namespace coldpage
