#include "vfs/fts5_export.h"

#include "sql/tokenizer.h"
#include "vfs/checks/fts5_guard.h"
#include "vfs/files/last_error.h"
#include "vfs/index_overlay.h"

namespace coldpage {
namespace {

// Returns false if the file's contents prevent it.
Result<bool> OptimizeTable(WriteBuffer& changes, const std::shared_ptr<TemporarySpace>& space,
                           const std::string& table_name) {
  GetLastError() = {};
  const Status status = WriteIndexOverlay(changes, space, [&](sqlite3* connection) -> Status {
    sqlite3_db_config(connection, SQLITE_DBCONFIG_ENABLE_TRIGGER, 0, nullptr);
    const std::string sql =
        fmt::format("INSERT INTO main.{0}({0}) VALUES ('optimize')", QuoteIdentifier(table_name));
    const int code = sqlite3_exec(connection, sql.c_str(), nullptr, nullptr, nullptr);
    if (code == SQLITE_OK) return {};
    const bool exceeds_limit = code == SQLITE_NOMEM || code == SQLITE_INTERRUPT;
    return MakeError(exceeds_limit ? StatusCode::kLimitExceeded : StatusCode::kUnsupported,
                     "optimize FTS5 table {:?}: {}", table_name, sqlite3_errstr(code));
  });
  RETURN_IF_ERROR(std::exchange(GetLastError(), {}));
  if (status.code() == StatusCode::kLimitExceeded) return status;
  return status.ok();
}

Status ApplyChanges(WriteBuffer& changes, TemporaryFile& file, const Fts5ExportOptimizer& options) {
  const uint64_t page_size = changes.GetPageSize();
  const uint64_t file_size = file.GetSize();
  const auto replace_page = [&](uint64_t offset, std::string_view page) -> Status {
    if (options.observe_change) {
      ASSIGN_OR_RETURN(const std::string old_page, file.ReadRange(offset, page_size));
      RETURN_IF_ERROR(options.observe_change(offset, old_page, page));
    }
    return file.Write(offset, page);
  };
  for (const PageNumber page_number : changes.ListChangedPages()) {
    ASSIGN_OR_RETURN(const Bytes page, changes.ReadPage(page_number));
    RETURN_IF_ERROR(replace_page((page_number - 1) * page_size, page.view()));
  }
  // auto_vacuum can shrink the file.
  for (uint64_t offset = changes.GetSize(); offset < file_size; offset += page_size) {
    RETURN_IF_ERROR(replace_page(offset, ""));
  }
  if (!file.Resize(changes.GetSize()).ok()) return MakeErrnoError("set file size");
  return {};
}

}  // namespace

Status Fts5ExportOptimizer::operator()(TemporaryFile& file, uint32_t page_size) const {
  if (file.GetSize() == 0) return {};
  const auto space = std::make_shared<TemporarySpace>();
  space->directory = temporary_directory;
  const auto read_file = [&](uint64_t offset, std::span<char> output) {
    return file.Read(offset, output);
  };
  WriteBuffer pages(page_size, file.GetSize(), read_file, space);
  const Result<std::vector<std::string>> table_names = ListIncompatibleFts5Tables(pages);
  if (!table_names.ok()) {
    return table_names.status().code() == StatusCode::kIoError ? table_names.status() : Status();
  }
  for (const std::string& table_name : *table_names) {
    WriteBuffer changes(page_size, file.GetSize(), read_file, space);
    ASSIGN_OR_RETURN(const bool is_optimized, OptimizeTable(changes, space, table_name));
    if (!is_optimized) continue;
    RETURN_IF_ERROR(ApplyChanges(changes, file, *this));
  }
  return {};
}

}  // namespace coldpage
