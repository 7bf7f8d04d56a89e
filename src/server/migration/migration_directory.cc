#include "server/migration/migration_directory.h"

#include <fstream>
#include <utility>

#include "server/migration/migration_directives.h"
#include "server/migration/migration_files.h"
#include "server/migration/migration_sections.h"
#include "server/migration/script_validation.h"
#include "sql/analysis.h"
#include "sql/tokenizer.h"
#include "store/digests.h"
#include "util/text.h"

namespace coldpage {
namespace {

constexpr std::string_view kDrizzleBreakpoint = "--> statement-breakpoint";

// Returns the value that the statement assigns to PRAGMA foreign_keys, if any. The result is never
// true if further tokens follow the value.
std::optional<bool> ReadForeignKeysValue(SqlTokenizer tokenizer) {
  const std::optional<bool> value = ParseForeignKeysAssignment(tokenizer);
  if (!value.value_or(false)) return value;
  tokenizer.SkipToken(")");
  return tokenizer.ReadToken() ? std::nullopt : std::optional(true);
}

// Applies a SAVEPOINT, RELEASE or ROLLBACK TO to the stack `names`.
void UpdateSavepointNames(SqlTokenizer tokenizer, std::vector<std::string>& names) {
  const SqlToken keyword = tokenizer.ReadToken();
  std::string name;
  while (const SqlToken token = tokenizer.ReadToken()) {
    name = ConvertToLowerCase(token.GetUnquotedText());
  }
  if (keyword.Matches("SAVEPOINT")) {
    names.push_back(std::move(name));
  } else if (const auto match = std::find(names.rbegin(), names.rend(), name);
             match != names.rend()) {
    names.erase(match.base(), names.end());
    if (keyword.Matches("RELEASE")) names.pop_back();
  }
}

// `tokenizer` is at the start of a statement of kind kWrite.
bool CanForeignKeysAffect(SqlTokenizer tokenizer) {
  if (tokenizer.SkipToken("DROP")) return tokenizer.SkipToken("TABLE");
  return !tokenizer.ReadToken().MatchesAny({"CREATE", "ANALYZE", "REINDEX"});
}

// A migration is one transaction, so this replaces its own BEGIN and COMMIT by spaces, and each
// PRAGMA foreign_keys=ON that a node would ignore. It sets `ambiguity` for the first write that
// depends on that pragma, and then has another value of it than if a node runs the unchanged file.
Status RemoveTransactionStatements(std::string& sql, Status& ambiguity) {
  const auto make_error = [&](std::string_view statement, std::string_view cause) {
    return MakeError(StatusCode::kInvalidArgument, "line {} has {}",
                     GetLineNumber(sql, statement.data() - sql.data()), cause);
  };
  const auto remove_statement = [&](std::string_view statement) {
    std::ranges::replace_if(
        std::span(sql).subspan(statement.data() - sql.data(), statement.size()),
        [](char character) { return character != '\n' && character != '\r'; }, ' ');
  };
  std::string_view open_begin;
  std::vector<std::string> savepoint_names;
  // The values of PRAGMA foreign_keys.
  bool is_on_outside_transaction = true;
  bool is_on_in_node = true;
  bool is_on_in_migration = true;
  for (std::string_view remaining_sql = sql;;) {
    const auto [text, kind] = ConsumeStatement(remaining_sql);
    if (kind == StatementKind::kNone) break;
    SqlTokenizer tokenizer(text);
    const bool is_autocommit = open_begin.empty() && savepoint_names.empty();
    if (is_autocommit) is_on_in_node = is_on_outside_transaction;
    if (const std::optional<bool> value = ReadForeignKeysValue(tokenizer)) {
      if (is_autocommit) is_on_outside_transaction = *value;
      is_on_in_migration = is_on_in_node = *value && is_on_outside_transaction;
      if (*value != is_on_in_node) remove_statement(text);
      continue;
    }
    if (kind == StatementKind::kWrite && is_on_in_migration != is_on_in_node && ambiguity.ok() &&
        CanForeignKeysAffect(tokenizer)) {
      ambiguity = make_error(text,
                             "a write after a transaction that contains PRAGMA foreign_keys=OFF; "
                             "add PRAGMA foreign_keys=ON or OFF after its COMMIT or RELEASE");
    }
    if (kind == StatementKind::kSavepoint) UpdateSavepointNames(tokenizer, savepoint_names);
    if (tokenizer.ReadToken().MatchesAny({"VACUUM", "ROLLBACK"}) &&
        kind != StatementKind::kSavepoint) {
      return make_error(text, "VACUUM or ROLLBACK, but a migration runs as one transaction");
    }
    const bool is_begin = kind == StatementKind::kBegin || kind == StatementKind::kBeginWithLock;
    if (!is_begin && kind != StatementKind::kEndTransaction) continue;
    while (const SqlToken token = tokenizer.ReadToken()) {
      if (!token.MatchesAny({"DEFERRED", "IMMEDIATE", "EXCLUSIVE", "TRANSACTION"})) {
        return make_error(text, "BEGIN or COMMIT without a semicolon");
      }
    }
    if (is_begin != open_begin.empty()) {
      return make_error(text, is_begin ? "BEGIN inside a transaction" : "COMMIT without BEGIN");
    }
    open_begin = is_begin ? text : std::string_view();
    if (!is_begin) savepoint_names.clear();
    remove_statement(text);
  }
  return open_begin.empty() ? Status() : make_error(open_begin, "BEGIN without COMMIT");
}

// Returns the offset of the first comment in `text` that is a breakpoint, or npos. `text` has no
// token.
size_t FindDrizzleBreakpoint(std::string_view text) {
  size_t offset = 0;
  while (offset < text.size() && !text.substr(offset).starts_with(kDrizzleBreakpoint)) {
    const std::string_view prefix = text.substr(offset, 2);
    if (prefix == "--") {
      offset = text.find('\n', offset);
    } else {
      offset = prefix == "/*" ? text.find("*/", offset + 2) : offset + 1;
    }
  }
  return offset < text.size() ? offset : std::string_view::npos;
}

// Drizzle's migrator splits a file at each breakpoint, so no semicolon needs to precede one, and a
// statement can follow it on its line.
std::string EndStatementsAtBreakpoints(std::string_view sql) {
  std::string result;
  for (bool needs_semicolon = false; !sql.empty();) {
    const SqlToken token = SqlTokenizer(sql).ReadToken();
    const size_t token_offset = token ? token.text.data() - sql.data() : sql.size();
    const size_t offset = FindDrizzleBreakpoint(sql.substr(0, token_offset));
    if (offset == std::string_view::npos) {
      result += sql.substr(0, token_offset + token.text.size());
      sql.remove_prefix(token_offset + token.text.size());
      needs_semicolon = !token.Matches(";");
      continue;
    }
    result += sql.substr(0, offset);
    if (std::exchange(needs_semicolon, false)) result += ';';
    result += kDrizzleBreakpoint;
    sql.remove_prefix(offset + kDrizzleBreakpoint.size());
    if (sql.find_first_not_of(" \t\r") != sql.find('\n')) result += '\n';
  }
  return result;
}

// Flyway, whose names are such as V1__init, substitutes variables by default.
Status CheckHasNoPlaceholder(const DirectoryMigration& migration) {
  const size_t offset = migration.sql.find("${");
  if (offset == std::string::npos || !migration.id.starts_with('V') ||
      migration.id.find("__") == std::string::npos) {
    return {};
  }
  return MakeError(
      StatusCode::kInvalidArgument,
      "line {} has a placeholder, but variable substitution is not supported; write its "
      "value into the file, or '$' || '{{' for that text",
      GetLineNumber(migration.sql, offset));
}

Status MakeAmbiguityError(const MigrationFile& file, const Status& cause) {
  return MakeError(cause.code(),
                   "{}: {}; databases that already have the migration then need --mark-applied {}",
                   file.path.string(), cause.message(), file.id);
}

// `pragma_ambiguity` is that of RemoveTransactionStatements.
Result<DirectoryMigration> ReadMigrationFile(const MigrationFile& file, Status& pragma_ambiguity) {
  std::ifstream input(file.path, std::ios::binary);
  if (!input) return MakeErrnoError("open the file");
  const Migration whole_file(std::string(std::istreambuf_iterator<char>(input), {}));
  DirectoryMigration migration{.id = file.id,
                               .alternative_ids = whole_file.ids,
                               .sql = whole_file.sql,
                               .is_drizzle = file.is_drizzle,
                               .file_sha256 = ComputeSha256Hex(whole_file.sql),
                               .journal_time = file.journal_time};
  if (!file.number.empty()) migration.alternative_ids.push_back(file.number);
  migration.alternative_ids.push_back(file.id + ".sql");
  ASSIGN_OR_RETURN(const UpSection section, FindUpSection(migration.sql));
  migration.sql.resize(section.size);
  Status text_ambiguity =
      section.ambiguity.ok() ? CheckHasNoPlaceholder(migration) : section.ambiguity;
  if (text_ambiguity.ok()) text_ambiguity = CheckHasNoExecutionCondition(file.path);
  migration.ambiguity =
      text_ambiguity.ok() ? file.ambiguity : MakeAmbiguityError(file, text_ambiguity);
  migration.sql_hashes = Migration(migration.sql).sql_hashes;
  migration.sql = EndStatementsAtBreakpoints(migration.sql);
  RETURN_IF_ERROR(ValidateScript(migration.sql));
  std::ranges::copy(whole_file.sql_hashes, std::back_inserter(migration.sql_hashes));
  RETURN_IF_ERROR(RemoveTransactionStatements(migration.sql, pragma_ambiguity));
  return migration;
}

bool HasDrizzleSnapshot(const MigrationFile& file) {
  std::error_code ignored;
  return file.path.filename() == "migration.sql" &&
         exists(file.path.parent_path() / "snapshot.json", ignored);
}

// The comment follows a semicolon, or is on the next line.
bool HasDrizzleBreakpoint(const DirectoryMigration& migration) {
  for (std::string_view sql = migration.sql; ConsumeStatement(sql).kind != StatementKind::kNone;) {
    sql.remove_prefix(std::min(sql.find_first_not_of(" \t\r\n"), sql.size()));
    if (sql.starts_with(kDrizzleBreakpoint)) return true;
  }
  return false;
}

}  // namespace

Result<std::vector<DirectoryMigration>> ReadMigrationDirectory(
    const std::filesystem::path& directory, const WarningReporter& report_warning) {
  ASSIGN_OR_RETURN(const std::vector<MigrationFile> files,
                   ListMigrationFiles(directory, report_warning));
  std::vector<DirectoryMigration> migrations;
  std::vector<Status> pragma_ambiguities;
  for (const MigrationFile& file : files) {
    Result<DirectoryMigration> migration =
        ReadMigrationFile(file, pragma_ambiguities.emplace_back());
    if (!migration.ok()) return migration.status().AddContext(file.path.string());
    migrations.push_back(*std::move(migration));
  }
  // drizzle-kit 1.0 writes no journal, and a deployment can omit it.
  if (std::ranges::any_of(files, HasDrizzleSnapshot) ||
      std::ranges::any_of(migrations, HasDrizzleBreakpoint)) {
    for (DirectoryMigration& migration : migrations) migration.is_drizzle = true;
  }
  for (size_t index = 0; index < migrations.size(); ++index) {
    DirectoryMigration& migration = migrations[index];
    // The pragmas of Drizzle's files have no effect.
    if (!migration.is_drizzle && migration.ambiguity.ok() && !pragma_ambiguities[index].ok()) {
      migration.ambiguity = MakeAmbiguityError(files[index], pragma_ambiguities[index]);
    }
  }
  return migrations;
}

}  // namespace coldpage
