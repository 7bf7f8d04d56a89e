#include "server/migration/migration.h"

#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <map>
#include <set>
#include <sstream>
#include <utility>

#include "server/migration/script_validation.h"
#include "sql/analysis.h"
#include "sql/statement_target.h"
#include "sql/tokenizer.h"
#include "util/checksum.h"
#include "util/text.h"

namespace coldpage {
namespace {

std::string HashSql(std::string_view sql) { return fmt::format("{:016x}", ComputeChecksum(sql)); }

// Removes white space around `text` and at the end of each line.
std::string TrimLines(const std::string& text) {
  std::istringstream input(text);
  std::string trimmed;
  for (std::string line; std::getline(input, line);) trimmed += boost::trim_right_copy(line) + '\n';
  return boost::trim_copy(trimmed);
}

// Adds the hashes of `lines`, which has no final LF, with each byte order mark and line end.
void AddHashesOfTextForms(const std::string& lines, bool includes_invalid_forms,
                          std::set<std::string>& hashes) {
  for (const std::string_view prefix : {std::string_view(), kByteOrderMark}) {
    for (const std::string_view line_end : {"\n", "\r\n", "\r"}) {
      for (const char* suffix : {"", "\n", "\n\n"}) {
        const std::string form =
            boost::replace_all_copy(fmt::format("{}{}{}", prefix, lines, suffix), "\n", line_end);
        if (!includes_invalid_forms && line_end == "\r" && !ValidateScript(form).ok()) continue;
        hashes.insert(HashSql(form));
        // A shell's command substitution removes the final LF, and keeps a CR before it.
        hashes.insert(HashSql(form.substr(0, form.find_last_not_of('\n') + 1)));
      }
    }
  }
}

// Editors, git and shells change a file's byte order mark, line ends and white space. The first
// hash is that of the text without those differences. Version 0.1.0 recorded a hash of the exact
// text, so the hashes of the other forms follow. In an invalid form, a comment hid statements.
std::vector<std::string> ListTextHashes(const std::string& sql, bool includes_invalid_forms) {
  std::string text = sql.substr(sql.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  boost::replace_all(text, "\r\n", "\n");
  boost::replace_all(text, "\r", "\n");
  const std::string trimmed = TrimLines(text);
  std::set<std::string> other_hashes = {HashSql(sql)};
  AddHashesOfTextForms(trimmed, includes_invalid_forms, other_hashes);
  AddHashesOfTextForms(text.substr(0, text.find_last_not_of('\n') + 1), includes_invalid_forms,
                       other_hashes);
  std::vector<std::string> hashes = {HashSql(trimmed)};
  other_hashes.erase(hashes.front());
  hashes.insert(hashes.end(), other_hashes.begin(), other_hashes.end());
  return hashes;
}

// White space at a line end inside a string or a quoted name is data, so the first hash covers it.
std::vector<std::string> ListSqlHashes(const std::string& sql) {
  std::vector<std::string> hashes = ListTextHashes(sql, /*includes_invalid_forms=*/false);
  std::string multiline_tokens;
  for (SqlTokenizer tokenizer(sql); const SqlToken token = tokenizer.ReadToken();) {
    if (token.text.find_first_of("\r\n") != std::string_view::npos) multiline_tokens += token.text;
  }
  boost::replace_all(multiline_tokens, "\r\n", "\n");
  if (!multiline_tokens.empty()) {
    hashes.insert(hashes.begin(), HashSql(hashes.front() + multiline_tokens));
  }
  return hashes;
}

// A name in lower case, and whether it is that of an index or trigger.
using SchemaObjectNames = std::set<std::pair<std::string, bool>>;
// Maps such a name to that of the object's table. A table or view maps to its own name.
using TableNamesByObject = std::map<SchemaObjectNames::key_type, std::string>;

// `tokenizer` is behind the keyword ALTER. Applies a RENAME TO of a temporary table.
void ApplyTableRename(SqlTokenizer tokenizer, TableNamesByObject& temporary_names,
                      SchemaObjectNames& conditional_names) {
  tokenizer.SkipToken("TABLE");
  SqlToken old_name = tokenizer.ReadToken();
  if (tokenizer.SkipToken(".")) old_name = tokenizer.ReadToken();
  if (!tokenizer.SkipToken("RENAME") || !tokenizer.SkipToken("TO")) return;
  const std::string new_name = ConvertToLowerCase(tokenizer.ReadToken().GetUnquotedText());
  const std::string old_table_name = ConvertToLowerCase(old_name.GetUnquotedText());
  temporary_names.erase({old_table_name, false});
  temporary_names[{new_name, false}] = new_name;
  for (auto& [name, table_name] : temporary_names) {
    if (table_name == old_table_name) table_name = new_name;
  }
  conditional_names.erase({new_name, false});
}

// `sql` has run without writing the main schema. Returns whether it has a statement that can write
// it in a later run. An unqualified name is temporary if a temporary object has it, or if `sql`
// creates one later.
bool CanWriteMainSchemaLater(std::string_view sql) {
  TableNamesByObject temporary_names;
  SchemaObjectNames conditional_names;
  while (HasStatement(sql)) {
    SqlTokenizer tokenizer(ConsumeStatement(sql).text);
    const SqlToken keyword = tokenizer.ReadToken();
    if (keyword.Matches("REINDEX")) return true;
    if (keyword.Matches("ALTER")) ApplyTableRename(tokenizer, temporary_names, conditional_names);
    if (!keyword.MatchesAny({"CREATE", "DROP"})) continue;
    const SchemaTarget target = ReadSchemaTarget(tokenizer);
    if (target.schema_name == "main") return true;
    // A temporary object of that name does not change where a table or view is created.
    if (keyword.Matches("CREATE") && target.schema_name.empty() && !target.is_index_or_trigger)
      return true;
    const std::pair name(target.name, target.is_index_or_trigger);
    if (keyword.Matches("CREATE") &&
        (!target.schema_name.empty() || temporary_names.contains({target.table_name, false}))) {
      temporary_names.emplace(name, target.table_name);
      conditional_names.erase(name);
    }
    if (target.is_conditional && target.schema_name.empty() && !temporary_names.contains(name)) {
      conditional_names.insert(name);
    }
    if (keyword.Matches("DROP") && temporary_names.erase(name) && !target.is_index_or_trigger) {
      std::erase_if(temporary_names,
                    [&](const auto& entry) { return entry.second == target.name; });
    }
  }
  return !conditional_names.empty();
}

// Without an explicit id, SQL that can write only temporary objects is a query.
bool ShouldRecordId(const Migration& migration, sqlite3* handle) {
  if (sqlite3_txn_state(handle, "main") == SQLITE_TXN_WRITE) return true;
  return AnalyzeSql(migration.sql).writes_before_transaction_end &&
         (migration.has_explicit_id || CanWriteMainSchemaLater(migration.sql));
}

}  // namespace

Migration::Migration(std::string sql_text, const std::string& id)
    : sql(std::move(sql_text)),
      sql_hashes(ListSqlHashes(sql)),
      ids(id.empty() ? ListTextHashes(sql, /*includes_invalid_forms=*/true) : std::vector{id}),
      has_explicit_id(!id.empty()) {}

Result<StepOutcome> ApplyMigration(const Migration& migration,
                                   const MigrationTransaction& transaction) {
  for (const std::string& id : migration.ids) {
    const auto record = transaction.records.find(id);
    if (record == transaction.records.end()) continue;
    if (std::ranges::count(migration.sql_hashes, record->second) != 0) return StepOutcome::kSkipped;
    return MakeError(StatusCode::kAlreadyExists, "migration {} was applied with other SQL", id);
  }
  RETURN_IF_ERROR(transaction.RunSql(migration.sql));
  sqlite3* const handle = transaction.connection.GetHandle();
  if (ShouldRecordId(migration, handle)) {
    RETURN_IF_ERROR(transaction.RecordId(migration.ids.front(), migration.sql_hashes.front()));
  }
  return StepOutcome::kDone;
}

}  // namespace coldpage
