#include "cli/migration_directory.h"

#include <fstream>

#include "cli/migration_files.h"
#include "cli/migration_sections.h"
#include "cli/script_validation.h"
#include "sql/analysis.h"
#include "sql/tokenizer.h"
#include "util/text.h"

namespace coldpage {
namespace {

// Returns the value that the statement assigns to PRAGMA foreign_keys, if any. The result is never
// true if further tokens follow the value.
std::optional<bool> ReadForeignKeysValue(SqlTokenizer tokenizer) {
  const std::optional<bool> value = ParseForeignKeysAssignment(tokenizer);
  if (!value.value_or(false)) return value;
  tokenizer.SkipToken(")");
  return tokenizer.ReadToken() ? std::nullopt : std::optional(true);
}

// A migration is one transaction, so this replaces its own BEGIN and COMMIT by spaces. If foreign
// keys are off at BEGIN, it also replaces a PRAGMA foreign_keys=ON, which SQLite ignores there.
Status RemoveTransactionStatements(std::string& sql) {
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
  bool are_foreign_keys_on = true;  // The setting outside the file's transactions.
  for (std::string_view remaining_sql = sql;;) {
    const auto [text, kind] = ConsumeStatement(remaining_sql);
    if (kind == StatementKind::kNone) break;
    SqlTokenizer tokenizer(text);
    if (const std::optional<bool> value = ReadForeignKeysValue(tokenizer)) {
      if (open_begin.empty()) are_foreign_keys_on = *value;
      if (*value && !are_foreign_keys_on) remove_statement(text);
      continue;
    }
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
    remove_statement(text);
  }
  return open_begin.empty() ? Status() : make_error(open_begin, "BEGIN without COMMIT");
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

Result<DirectoryMigration> ReadMigrationFile(const MigrationFile& file) {
  std::ifstream input(file.path, std::ios::binary);
  if (!input) return MakeErrnoError("open the file");
  const Migration whole_file(std::string(std::istreambuf_iterator<char>(input), {}));
  DirectoryMigration migration{.id = file.id,
                               .alternative_ids = whole_file.ids,
                               .sql = whole_file.sql,
                               .is_drizzle = file.is_drizzle};
  if (!file.number.empty()) migration.alternative_ids.push_back(file.number);
  migration.alternative_ids.push_back(file.id + ".sql");
  ASSIGN_OR_RETURN(const UpSection section, FindUpSection(migration.sql));
  migration.sql.resize(section.size);
  const Status text_ambiguity =
      section.ambiguity.ok() ? CheckHasNoPlaceholder(migration) : section.ambiguity;
  migration.ambiguity =
      text_ambiguity.ok()
          ? file.ambiguity
          : MakeError(
                text_ambiguity.code(),
                "{}: {}; databases that already have the migration then need --mark-applied {}",
                file.path.string(), text_ambiguity.message(), file.id);
  RETURN_IF_ERROR(ValidateScript(migration.sql));
  migration.sql_hashes = Migration(migration.sql).sql_hashes;
  std::ranges::copy(whole_file.sql_hashes, std::back_inserter(migration.sql_hashes));
  RETURN_IF_ERROR(RemoveTransactionStatements(migration.sql));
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
    if (sql.starts_with("--> statement-breakpoint")) return true;
  }
  return false;
}

}  // namespace

Result<std::vector<DirectoryMigration>> ReadMigrationDirectory(
    const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(const std::vector<MigrationFile> files, ListMigrationFiles(directory));
  std::vector<DirectoryMigration> migrations;
  for (const MigrationFile& file : files) {
    Result<DirectoryMigration> migration = ReadMigrationFile(file);
    if (!migration.ok()) return migration.status().AddContext(file.path.string());
    migrations.push_back(*std::move(migration));
  }
  // drizzle-kit 1.0 writes no journal, and a deployment can omit it.
  if (std::ranges::any_of(files, HasDrizzleSnapshot) ||
      std::ranges::any_of(migrations, HasDrizzleBreakpoint)) {
    for (DirectoryMigration& migration : migrations) migration.is_drizzle = true;
  }
  return migrations;
}

}  // namespace coldpage
