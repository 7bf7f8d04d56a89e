#include "server/migration/migration_reversal.h"

#include <optional>
#include <set>
#include <vector>

#include "server/migration/script_validation.h"
#include "sql/analysis.h"
#include "sql/statement_target.h"

namespace coldpage {
namespace {

enum class WriteEffect { kAddition, kRemoval, kOther };

// The names are in lower case.
struct MigrationWrite {
  WriteEffect effect = WriteEffect::kOther;
  // The table, view, index or trigger, "TABLE.COLUMN", or "TABLE.*" for the rows of a table.
  std::string object_name;
  std::string table_name;
  std::string_view preceding_text;  // From the end of the previous write.
};

std::string ReadColumnName(SqlTokenizer& tokenizer, const std::string& table_name) {
  return table_name + '.' + ConvertToLowerCase(tokenizer.ReadToken().GetUnquotedText());
}

bool SkipPastKeyword(SqlTokenizer& tokenizer, std::string_view keyword) {
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.Matches(keyword)) return true;
  }
  return false;
}

// `tokenizer` is behind the keyword ALTER.
MigrationWrite ParseAlteration(SqlTokenizer tokenizer) {
  const std::string table_name = ReadSchemaTarget(tokenizer).name;
  tokenizer.SkipToken("TABLE");
  tokenizer.ReadToken();
  if (tokenizer.SkipToken(".")) tokenizer.ReadToken();
  const SqlToken action = tokenizer.ReadToken();
  if (!action.MatchesAny({"ADD", "DROP"})) return {};
  tokenizer.SkipToken("COLUMN");
  return {action.Matches("ADD") ? WriteEffect::kAddition : WriteEffect::kRemoval,
          ReadColumnName(tokenizer, table_name), table_name};
}

// No statement reverses a result without names.
MigrationWrite ParseMigrationWrite(SqlTokenizer tokenizer) {
  using enum WriteEffect;
  const std::string table_name = ReadRowChangeTarget(tokenizer).name;
  const SqlToken keyword = tokenizer.ReadToken();
  if (keyword.Matches("ALTER")) return ParseAlteration(tokenizer);
  if (keyword.MatchesAny({"CREATE", "DROP"})) {
    const SchemaTarget target = ReadSchemaTarget(tokenizer);
    if (target.schema_name == "temp") return {};
    return {keyword.Matches("DROP") ? kRemoval : kAddition, target.name, target.table_name};
  }
  if (keyword.Matches("UPDATE") && SkipPastKeyword(tokenizer, "SET")) {
    return {kOther, ReadColumnName(tokenizer, table_name), table_name};
  }
  WriteEffect effect = keyword.MatchesAny({"INSERT", "REPLACE"}) ? kAddition : kOther;
  if (keyword.Matches("DELETE") && !SkipPastKeyword(tokenizer, "WHERE")) effect = kRemoval;
  return {effect, table_name + ".*", table_name};
}

// Returns the text between the last addition or change and the removals that reverse the file.
std::optional<std::string_view> FindReversal(std::string_view sql) {
  std::vector<MigrationWrite> writes;
  auto previous_end = sql.begin();
  size_t removal_index = 0;  // Of the removals at the end.
  for (std::string_view remaining_sql = sql; HasStatement(remaining_sql);) {
    const auto [text, kind] = ConsumeStatement(remaining_sql);
    if (kind != StatementKind::kWrite) continue;
    MigrationWrite& write = writes.emplace_back(ParseMigrationWrite(SqlTokenizer(text)));
    write.preceding_text = {previous_end, text.begin()};
    previous_end = text.end();
    if (write.effect != WriteEffect::kRemoval) removal_index = writes.size();
  }
  std::set<std::string> removed_names;
  for (size_t index = removal_index; index < writes.size(); ++index) {
    removed_names.insert(writes[index].object_name);
  }
  std::set<std::string> written_names;
  bool has_addition = false;
  for (size_t index = 0; index < removal_index; ++index) {
    const MigrationWrite& write = writes[index];
    if (!removed_names.contains(write.object_name) && !removed_names.contains(write.table_name)) {
      return std::nullopt;
    }
    has_addition |= write.effect == WriteEffect::kAddition;
    written_names.insert(write.object_name);
  }
  if (!has_addition || !std::ranges::includes(written_names, removed_names)) return std::nullopt;
  return writes[removal_index].preceding_text;
}

}  // namespace

Status CheckHasNoReversal(std::string_view sql) {
  std::string_view text = FindReversal(sql).value_or("");
  for (size_t line_end = 0; (line_end = text.find_first_of("\r\n")) != std::string_view::npos;) {
    text.remove_prefix(std::min(text.find_first_not_of(" \t\r\n", line_end), text.size()));
    if (!text.starts_with("--") && !text.starts_with("/*")) continue;
    if (text.starts_with("--> statement-breakpoint")) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     "line {} may start a down section, because the statements after it remove "
                     "all that those before it write; replace the comment by "
                     "\"-- migrate:down\" if it does, and delete it otherwise",
                     GetLineNumber(sql, text.data() - sql.data()));
  }
  return {};
}

}  // namespace coldpage
