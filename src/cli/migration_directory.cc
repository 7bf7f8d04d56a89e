#include "cli/migration_directory.h"

#include <fstream>
#include <regex>
#include <sstream>

#include "cli/migration_files.h"
#include "cli/script_validation.h"
#include "sql/analysis.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// Longer comment lines are not searched, since std::regex recurses for each character.
constexpr size_t kMaxSectionMarkerLength = 200;

struct SectionMarker {
  size_t offset = 0;
  bool is_up = false;
  bool names_tool = false;  // Otherwise it can be an ordinary comment.
};

// Finds the comment lines with which dbmate, goose, sql-migrate and others divide one file.
std::vector<SectionMarker> FindSectionMarkers(std::string_view sql) {
  static const std::regex kPattern(
      R"(^\s*--\W*?(?:(migrate:|\+goose|\+migrate)\s*(up|down)\b|(up|down)s?( migration)?\W*$))",
      std::regex::icase);
  std::vector<SectionMarker> markers;
  const size_t text_offset = sql.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  SqlTokenizer tokenizer(sql.substr(text_offset));
  for (bool has_token = true; has_token;) {
    const char* const start = tokenizer.GetRemainingText().data();
    const SqlToken token = tokenizer.ReadToken();
    has_token = static_cast<bool>(token);
    std::istringstream comments(std::string(start, token.text.data()));
    size_t offset = start - sql.data();
    for (std::string line; std::getline(comments, line); offset += line.size() + 1) {
      if (offset != text_offset && sql[offset - 1] != '\n') continue;  // It follows a token.
      std::smatch match;
      if (line.size() <= kMaxSectionMarkerLength && std::regex_search(line, match, kPattern)) {
        markers.push_back(
            {offset, ConvertToLowerCase(match.str(2) + match.str(3)) == "up", match[1].matched});
      }
    }
  }
  return markers;
}

Status RemoveDownSection(std::string& sql) {
  const std::vector<SectionMarker> markers = FindSectionMarkers(sql);
  const auto down = std::ranges::find(markers, false, &SectionMarker::is_up);
  if (down == markers.end()) return {};
  const bool follows_up_section =
      (down->names_tool || (down != markers.begin() && !HasStatement(std::string_view(sql).substr(
                                                           0, markers.front().offset)))) &&
      std::none_of(down, markers.end(), std::mem_fn(&SectionMarker::is_up));
  if (!follows_up_section && HasStatement(std::string_view(sql).substr(down->offset))) {
    return MakeError(StatusCode::kInvalidArgument,
                     "line {} starts a down section, which must follow the up section; put the "
                     "migration first, after the line \"-- Up\", or reword the comment",
                     GetLineNumber(sql, down->offset));
  }
  sql.resize(down->offset);
  return {};
}

// A migration is one transaction, so this replaces its own BEGIN and COMMIT by spaces.
Status RemoveTransactionStatements(std::string& sql) {
  const auto make_error = [&](std::string_view statement, std::string_view cause) {
    return MakeError(StatusCode::kInvalidArgument, "line {} has {}",
                     GetLineNumber(sql, statement.data() - sql.data()), cause);
  };
  std::string_view open_begin;
  for (std::string_view remaining_sql = sql;;) {
    const auto [text, kind] = ConsumeStatement(remaining_sql);
    if (kind == StatementKind::kNone) break;
    SqlTokenizer tokenizer(text);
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
    std::ranges::replace_if(
        std::span(sql).subspan(text.data() - sql.data(), text.size()),
        [](char character) { return character != '\n' && character != '\r'; }, ' ');
  }
  return open_begin.empty() ? Status() : make_error(open_begin, "BEGIN without COMMIT");
}

Result<DirectoryMigration> ReadMigrationFile(const MigrationFile& file) {
  std::ifstream input(file.path, std::ios::binary);
  if (!input) return MakeErrnoError("open the file");
  const Migration whole_file(std::string(std::istreambuf_iterator<char>(input), {}));
  DirectoryMigration migration{
      .id = file.id, .alternative_ids = whole_file.ids, .sql = whole_file.sql};
  if (!file.number.empty()) migration.alternative_ids.push_back(file.number);
  migration.alternative_ids.push_back(file.id + ".sql");
  RETURN_IF_ERROR(RemoveDownSection(migration.sql));
  RETURN_IF_ERROR(ValidateScript(migration.sql));
  migration.sql_hashes = Migration(migration.sql).sql_hashes;
  std::ranges::copy(whole_file.sql_hashes, std::back_inserter(migration.sql_hashes));
  RETURN_IF_ERROR(RemoveTransactionStatements(migration.sql));
  return migration;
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
  return migrations;
}

}  // namespace coldpage
