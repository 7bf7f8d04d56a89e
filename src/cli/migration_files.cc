#include "cli/migration_files.h"

#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <regex>
#include <set>

#include "cli/terminal.h"

namespace coldpage {
namespace {

using PathSet = std::set<std::filesystem::path>;
// The digit count and the digits of each part of a number, without leading zeros.
using MigrationSortKey = std::vector<std::pair<size_t, std::string>>;

std::regex CompileNamePattern(const char* pattern) {
  return std::regex(pattern, std::regex::icase);
}

// Flyway's names start with V, or with U for a down migration.
std::string ParseMigrationNumber(const std::string& name) {
  static const std::regex kPattern =
      CompileNamePattern(R"(^[vu]?(\d+(?:[-._t]\d+(?![a-su-z\d]|t\D))*))");
  std::smatch match;
  return std::regex_search(name, match, kPattern) ? match.str(1) : "";
}

MigrationSortKey ComputeMigrationSortKey(const std::string& number) {
  static const std::regex kPattern = CompileNamePattern(R"(0*(\d+))");
  MigrationSortKey key;
  for (std::sregex_iterator part(number.begin(), number.end(), kPattern), end; part != end;
       ++part) {
    key.emplace_back(part->length(1), part->str(1));
  }
  return key;
}

// Omits hidden files and the backups of editors and merge tools.
Result<PathSet> ListVisibleEntries(const std::filesystem::path& directory) {
  static const std::regex kPattern =
      CompileNamePattern(R"(^[.#~]|(~|\.(bak|old|orig|rej|save|swp|tmp))$)");
  std::error_code error;
  PathSet paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (!std::regex_search(entry.path().filename().string(), kPattern)) paths.insert(entry.path());
  }
  if (!error) return paths;
  return MakeError(error == std::errc::no_such_file_or_directory ? StatusCode::kNotFound
                                                                 : StatusCode::kInvalidArgument,
                   "list the migrations in {}: {}", directory.string(), error.message());
}

// Returns nullopt unless `path` is a SQL file, or a directory with the SQL file of one migration.
std::optional<MigrationFile> RecognizeMigrationFile(const std::filesystem::path& path) {
  static const std::regex kPattern = CompileNamePattern(R"((.+?)(\.up)?\.sql)");
  const std::string name = path.filename();
  if (std::filesystem::is_directory(path)) {
    for (const char* file_name : {"migration.sql", "up.sql"}) {
      if (exists(path / file_name)) return {{name, ParseMigrationNumber(name), path / file_name}};
    }
  } else if (std::smatch match; std::regex_match(name, match, kPattern)) {
    return {{match.str(1), ParseMigrationNumber(name), path}};
  }
  return std::nullopt;
}

// `paths` are all entries with one number.
Result<MigrationFile> SelectUpMigration(const PathSet& paths) {
  static const std::regex kDownPattern = CompileNamePattern(R"(^u|\.(down|undo|rollback)(\.|$))");
  static const std::regex kDownSuffix = CompileNamePattern("[-_](down|undo|rollback)$");
  std::vector<MigrationFile> files;
  for (const std::filesystem::path& path : paths) {
    std::optional<MigrationFile> file = RecognizeMigrationFile(path);
    if (file && !std::regex_search(file->id, kDownPattern)) files.push_back(*std::move(file));
  }
  // By itself, 0007_scale_down.sql is an up migration.
  if (files.size() > 1) {
    std::erase_if(files, [](const auto& file) { return std::regex_search(file.id, kDownSuffix); });
  }
  if (files.size() == 1) return files.front();
  if (files.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} has a number, but no up migration has it; expected NAME.sql, NAME.up.sql, "
                     "NAME/migration.sql or NAME/up.sql",
                     paths.begin()->string());
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "{} and {} have the same number; renumber one, or remove it if it is a copy",
                   files[0].path.string(), files[1].path.string());
}

Result<std::vector<MigrationFile>> OrderByNumber(const PathSet& paths) {
  std::map<MigrationSortKey, PathSet> paths_by_number;
  for (const std::filesystem::path& path : paths) {
    if (const std::string number = ParseMigrationNumber(path.filename()); !number.empty()) {
      paths_by_number[ComputeMigrationSortKey(number)].insert(path);
    } else if (RecognizeMigrationFile(path)) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the name of {} does not start with a number, so its order is unknown; "
                       "rename it, or move it out of the directory",
                       path.string());
    } else if (std::filesystem::is_directory(path)) {
      PrintWarning(path.string(), "the subdirectory is not a migration, and is omitted");
    }
  }
  std::vector<MigrationFile> files;
  for (const auto& [key, numbered_paths] : paths_by_number) {
    ASSIGN_OR_RETURN(files.emplace_back(), SelectUpMigration(numbered_paths));
  }
  return files;
}

Result<std::vector<std::string>> ReadJournalTags(const std::filesystem::path& journal_path) {
  try {
    const auto journal = nlohmann::json::parse(std::ifstream(journal_path));
    std::vector<std::string> tags;
    for (const auto& entry : journal.at("entries")) tags.push_back(entry.at("tag"));
    return tags;
  } catch (const nlohmann::json::exception& exception) {
    return MakeError(StatusCode::kInvalidArgument, "read Drizzle's journal {}: {}",
                     journal_path.string(), exception.what());
  }
}

Result<std::vector<MigrationFile>> OrderByJournal(const std::filesystem::path& directory,
                                                  PathSet paths,
                                                  const std::filesystem::path& journal_path) {
  ASSIGN_OR_RETURN(const std::vector<std::string> tags, ReadJournalTags(journal_path));
  std::vector<MigrationFile> files;
  for (const std::string& tag : tags) {
    files.push_back({tag, ParseMigrationNumber(tag), directory / (tag + ".sql")});
    if (paths.erase(files.back().path) == 0) {
      return MakeError(StatusCode::kInvalidArgument, "{} is missing, or is listed twice in {}",
                       files.back().path.string(), journal_path.string());
    }
  }
  for (const std::filesystem::path& path : paths) {
    if (RecognizeMigrationFile(path)) {
      PrintWarning(path.string(), "the file is not listed in meta/_journal.json, and is omitted");
    }
  }
  return files;
}

}  // namespace

Result<std::vector<MigrationFile>> ListMigrationFiles(const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(const PathSet paths, ListVisibleEntries(directory));
  const std::filesystem::path journal_path = directory / "meta" / "_journal.json";
  auto files =
      exists(journal_path) ? OrderByJournal(directory, paths, journal_path) : OrderByNumber(paths);
  if (!files.ok() || !files->empty()) return files;
  return MakeError(StatusCode::kInvalidArgument,
                   "{} has no migration, such as 0001_init.sql or 0001_init/migration.sql",
                   directory.string());
}

}  // namespace coldpage
