#include "server/migration/migration_files.h"

#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <regex>
#include <set>

#include "util/text.h"

namespace coldpage {
namespace {

// std::regex recurses for each character, and a stored id can have any length.
constexpr size_t kMaxNumberedNameLength = 255;

using PathSet = std::set<std::filesystem::path>;
// The digit count and the digits of each part of a number, without leading zeros.
using MigrationSortKey = std::vector<std::pair<size_t, std::string>>;

std::regex CompileNamePattern(const char* pattern) {
  return std::regex(pattern, std::regex::icase);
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

// The parts of a name such as 0007_add_tags_down.sql, in lower case.
struct MigrationNameParts {
  std::string text;  // All of the name after its number.
  std::string description;
  std::string direction;  // "up", "down", "undo", "rollback" or empty.

  bool HasDownSuffix() const { return !direction.empty() && direction != "up"; }
};

MigrationNameParts SplitMigrationName(const MigrationFile& file) {
  static const std::regex kPattern("(.*?)(?:(?:^|[-_ ]+)(up|down|undo|rollback))?");
  std::string name =
      ConvertToLowerCase(file.id.substr(file.id.find(file.number) + file.number.size()));
  name.erase(0, name.find_first_not_of("-_ "));
  std::smatch match;
  // NAME.up.sql and the file of a directory are up migrations whatever their names are.
  if (file.path.stem() != file.id || !std::regex_match(name, match, kPattern))
    return {name, name, ""};
  return {name, match.str(1), match.str(2)};
}

// Returns whether the name of `down` marks it as the reversal of `up`.
bool IsDownFileOf(const MigrationFile& down, const MigrationFile& up) {
  const MigrationNameParts down_name = SplitMigrationName(down);
  const MigrationNameParts up_name = SplitMigrationName(up);
  return down_name.HasDownSuffix() && !up_name.HasDownSuffix() &&
         (down_name.description.empty() || down_name.description == up_name.description ||
          down_name.description == up_name.text);
}

// No other file of `files` has the number of `file`.
Status CheckIsNoDownFile(const MigrationFile& file, const std::vector<MigrationFile>& files) {
  const MigrationNameParts name = SplitMigrationName(file);
  if (!name.HasDownSuffix() || (name.direction != "down" &&
                                std::ranges::none_of(files, std::bind_front(IsDownFileOf, file)))) {
    return {};
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is named like a down file, but no up migration has its number; give it that "
                   "number, or rename it to {}.up.sql if it must run",
                   file.path.string(), file.id);
}

// By their parts, 2030-06-01 precedes 20300105.
Status CheckTimestampOrder(const MigrationFile& first, const MigrationFile& second) {
  constexpr size_t kDateDigitCount = 8;
  const auto get_digits = [](std::string number) {
    std::erase_if(number, std::not_fn(IsDigit));
    return number;
  };
  const MigrationSortKey first_key = ComputeMigrationSortKey(first.number);
  const std::string first_digits = get_digits(first.number);
  if (first_key.size() == 1 || first_digits.size() < kDateDigitCount ||
      first_key[0].first == ComputeMigrationSortKey(second.number)[0].first ||
      first_key[0].first < 4 || first_digits < get_digits(second.number)) {
    return {};
  }
  return MakeError(
      StatusCode::kInvalidArgument,
      "{} has an earlier time than {}, but would run after it; write both numbers with the same "
      "separators. Databases that already have a renamed migration then need --mark-applied",
      second.path.string(), first.path.string());
}

// `paths` are all entries with one number. If there are several results, each is ambiguous.
Result<std::vector<MigrationFile>> SelectUpMigrations(const PathSet& paths) {
  static const std::regex kDownPattern = CompileNamePattern(R"(^u|\.(down|undo|rollback)(\.|$))");
  std::vector<MigrationFile> files;
  for (const std::filesystem::path& path : paths) {
    std::optional<MigrationFile> file = RecognizeMigrationFile(path);
    if (file && !std::regex_search(file->id, kDownPattern)) files.push_back(*std::move(file));
  }
  std::erase_if(files, [candidates = files](const MigrationFile& file) {
    return std::ranges::any_of(candidates, std::bind_front(IsDownFileOf, file));
  });
  if (files.size() == 1) return files;
  if (files.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} has a number, but no up migration has it; expected NAME.sql, NAME.up.sql, "
                     "NAME/migration.sql or NAME/up.sql",
                     paths.begin()->string());
  }
  const Status error =
      MakeError(StatusCode::kInvalidArgument,
                "{} and {} have the same number; renumber one, remove it if it is a copy, or "
                "end its name in .down.sql if it must not run",
                files[0].path.string(), files[1].path.string());
  // A down file can have a description of its own.
  std::erase_if(files,
                [](const auto& file) { return SplitMigrationName(file).direction == "down"; });
  std::set<std::string> ids;
  for (MigrationFile& file : files) {
    ids.insert(file.id);
    file.ambiguity = error;
  }
  // A database has one record for each id.
  if (files.empty() || ids.size() != files.size()) return error;
  return files;
}

Result<std::vector<MigrationFile>> OrderByNumber(const PathSet& paths,
                                                 const WarningReporter& report_warning) {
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
      report_warning(path.string(), "the subdirectory is not a migration, and is omitted");
    }
  }
  std::vector<MigrationFile> files;
  for (const auto& [key, numbered_paths] : paths_by_number) {
    ASSIGN_OR_RETURN(const auto up_files, SelectUpMigrations(numbered_paths));
    std::ranges::copy(up_files, std::back_inserter(files));
  }
  for (size_t index = 0; index < files.size(); ++index) {
    Status& ambiguity = files[index].ambiguity;
    if (ambiguity.ok()) ambiguity = CheckIsNoDownFile(files[index], files);
    if (ambiguity.ok() && index > 0)
      ambiguity = CheckTimestampOrder(files[index - 1], files[index]);
  }
  return files;
}

Result<std::vector<MigrationFile>> ReadJournalFiles(const std::filesystem::path& directory,
                                                    const std::filesystem::path& journal_path) {
  try {
    const auto journal = nlohmann::json::parse(std::ifstream(journal_path));
    std::vector<MigrationFile> files;
    for (const auto& entry : journal.at("entries")) {
      const std::string tag = entry.at("tag");
      const bool has_time = entry.contains("when") && entry["when"].is_number_integer();
      files.push_back({.id = tag,
                       .number = ParseMigrationNumber(tag),
                       .path = directory / (tag + ".sql"),
                       .is_drizzle = true,
                       .journal_time = has_time ? entry["when"].dump() : ""});
    }
    return files;
  } catch (const nlohmann::json::exception& exception) {
    return MakeError(StatusCode::kInvalidArgument, "read Drizzle's journal {}: {}",
                     journal_path.string(), exception.what());
  }
}

Result<std::vector<MigrationFile>> OrderByJournal(const std::filesystem::path& directory,
                                                  PathSet paths,
                                                  const std::filesystem::path& journal_path,
                                                  const WarningReporter& report_warning) {
  ASSIGN_OR_RETURN(std::vector<MigrationFile> files, ReadJournalFiles(directory, journal_path));
  for (const MigrationFile& file : files) {
    if (paths.erase(file.path) == 0) {
      return MakeError(StatusCode::kInvalidArgument, "{} is missing, or is listed twice in {}",
                       file.path.string(), journal_path.string());
    }
  }
  for (const std::filesystem::path& path : paths) {
    if (RecognizeMigrationFile(path)) {
      report_warning(path.string(), "the file is not listed in meta/_journal.json, and is omitted");
    }
  }
  return files;
}

}  // namespace

// Flyway's names start with V, or with U for a down migration.
std::string ParseMigrationNumber(const std::string& name) {
  static const std::regex kPattern =
      CompileNamePattern(R"(^[vu]?(\d+(?:[-._t]\d+(?![a-su-z\d]|t\D))*))");
  if (name.size() > kMaxNumberedNameLength) return "";
  std::smatch match;
  return std::regex_search(name, match, kPattern) ? match.str(1) : "";
}

bool IsLaterMigrationId(const std::string& id, const std::string& earlier_id) {
  const std::string number = ParseMigrationNumber(id);
  const std::string earlier_number = ParseMigrationNumber(earlier_id);
  if (number.empty() || earlier_number.empty()) return false;
  // The text before the number, and the character after it.
  const auto get_delimiters = [](const std::string& text, const std::string& digits) {
    const size_t offset = text.find(digits);
    return std::pair(text.substr(0, offset), text.substr(offset + digits.size(), 1));
  };
  const auto get_width = [](const std::string& digits) {
    return std::ranges::find_if_not(digits, IsDigit) - digits.begin();
  };
  // A counter gains one digit at a time, and a year is no successor of 0002.
  const MigrationSortKey key = ComputeMigrationSortKey(number);
  const MigrationSortKey earlier_key = ComputeMigrationSortKey(earlier_number);
  const bool has_similar_magnitude =
      key[0].first <= std::max<size_t>(earlier_key[0].first + 1, 3) ||
      (number.starts_with('0') && get_width(number) == get_width(earlier_number));
  return get_delimiters(id, number) == get_delimiters(earlier_id, earlier_number) &&
         has_similar_magnitude && key > earlier_key;
}

Result<std::vector<MigrationFile>> ListMigrationFiles(const std::filesystem::path& directory,
                                                      const WarningReporter& report_warning) {
  ASSIGN_OR_RETURN(const PathSet paths, ListVisibleEntries(directory));
  const std::filesystem::path journal_path = directory / "meta" / "_journal.json";
  auto files = exists(journal_path) ? OrderByJournal(directory, paths, journal_path, report_warning)
                                    : OrderByNumber(paths, report_warning);
  if (!files.ok() || !files->empty()) return files;
  return MakeError(StatusCode::kInvalidArgument,
                   "{} has no migration, such as 0001_init.sql or 0001_init/migration.sql",
                   directory.string());
}

}  // namespace coldpage
