#include "execution/pragma_reply.h"

#include <fmt/format.h>

#include "sql/tokenizer.h"

namespace coldpage {

std::string MakePragmaReplySql(sqlite3_stmt* statement, std::string_view sql,
                               std::string_view journal_mode) {
  SqlTokenizer tokenizer = TokenizeFirstStatement(sql);
  if (!tokenizer.SkipToken("PRAGMA")) return {};
  SqlToken name_token = tokenizer.ReadToken();
  if (tokenizer.SkipToken(".")) name_token = tokenizer.ReadToken();
  const std::string name = ConvertToLowerCase(name_token.GetUnquotedText());
  name_token.text = name;
  // The VFS maps no file, and does not report that.
  if (name == "mmap_size") return "SELECT 0 AS mmap_size";
  const char* const column_name = sqlite3_column_name(statement, 0);
  if (name == "journal_mode" && (column_name == nullptr || name != column_name)) {
    return fmt::format("SELECT '{}' AS journal_mode", journal_mode);
  }
  if (column_name != nullptr) return {};
  const bool returns_new_value = name_token.MatchesAny(
      {"busy_timeout", "journal_size_limit", "locking_mode", "threads", "wal_autocheckpoint"});
  return returns_new_value ? "PRAGMA " + name : "";
}

}  // namespace coldpage
