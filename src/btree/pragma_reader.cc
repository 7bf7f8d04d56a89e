#include "btree/pragma_reader.h"

#include "btree/tree.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// Each index repeats the primary key's columns, so pragmas can return far more than the schema
// holds.
constexpr uint64_t kMaxPragmaBytes = 8 * kMaxSchemaBytes;

}  // namespace

std::vector<PragmaRow> PragmaReader::QueryRows(const char* pragma, const std::string& name) {
  // The statement form, unlike the table-valued function, cannot be shadowed by a user's view.
  const std::string sql = fmt::format("PRAGMA main.{}({})", pragma, QuoteIdentifier(name));
  sqlite3_stmt* statement = nullptr;
  if (!has_failed_) sqlite3_prepare_v2(connection_, sql.c_str(), -1, &statement, nullptr);
  const StatementHandle handle(statement);
  std::vector<PragmaRow> rows;
  int code = SQLITE_ERROR;
  while (handle && byte_count_ <= kMaxPragmaBytes &&
         (code = sqlite3_step(statement)) == SQLITE_ROW) {
    PragmaRow& row = rows.emplace_back();
    for (int index = 0; index < sqlite3_column_count(statement); ++index) {
      const auto* text = reinterpret_cast<const char*>(sqlite3_column_text(statement, index));
      byte_count_ += sizeof(std::string) + row.emplace_back(text != nullptr ? text : "").size();
    }
  }
  has_failed_ = code != SQLITE_DONE;
  if (has_failed_) rows.clear();
  return rows;
}

}  // namespace coldpage
