#include "cli/directory_listing.h"

#include <filesystem>
#include <fstream>
#include <regex>
#include <set>
#include <vector>

#include "btree/database_header.h"
#include "cli/terminal.h"
#include "format/keys.h"

namespace coldpage {
namespace {

namespace fs = std::filesystem;

std::string RemoveSuffix(std::string name, std::initializer_list<std::string_view> suffixes) {
  for (const std::string_view suffix : suffixes) {
    if (name.ends_with(suffix)) return name.substr(0, name.size() - suffix.size());
  }
  return name;
}

std::string RemoveJournalSuffix(const std::string& name) {
  // The last one is the super-journal of a transaction that writes several files.
  static const std::regex kPattern("-(wal|shm|journal|mj[0-9A-F]{9})$");
  return std::regex_replace(name, kPattern, "");
}

std::string RemoveDatabaseSuffix(const std::string& name) {
  return RemoveSuffix(name, {".db", ".sqlite", ".sqlite3"});
}

// Such a path is treated as a dangling link, but fs::status throws for it.
bool IsLinkCycle(const fs::path& path) {
  std::error_code error;
  return !fs::exists(path, error) && error == std::errc::too_many_symbolic_link_levels;
}

bool IsExistingPath(const fs::path& path) { return !IsLinkCycle(path) && fs::exists(path); }

bool IsDirectory(const fs::directory_entry& entry) {
  return !(entry.is_symlink() && IsLinkCycle(entry)) && entry.is_directory();
}

bool IsRegularFile(const fs::directory_entry& entry) {
  return !(entry.is_symlink() && IsLinkCycle(entry)) && entry.is_regular_file();
}

bool HasDatabaseMagic(const fs::directory_entry& entry) {
  if (!IsRegularFile(entry)) return false;  // Opening a FIFO would block.
  std::string bytes(kDatabaseMagic.size(), '?');
  std::ifstream(entry.path(), std::ios::binary).read(bytes.data(), kDatabaseMagic.size());
  return bytes == kDatabaseMagic;
}

bool IsJournalFile(const fs::directory_entry& entry) {
  const std::string name = entry.path().filename();
  return RemoveJournalSuffix(name) != name && !HasDatabaseMagic(entry);
}

bool HasJournal(const fs::directory_entry& entry) {
  const std::string path = fs::canonical(entry);
  return IsExistingPath(path + "-wal") || IsExistingPath(path + "-journal");
}

// Such as a lock file, which SQLite would read as an empty database.
bool IsEmptyWithoutJournal(const fs::directory_entry& entry) {
  return IsRegularFile(entry) && entry.file_size() == 0 && !HasJournal(entry);
}

// Returns whether `entry`, a file of the imported directory, is listed with a valid database name.
bool HasOwnDatabaseName(const fs::directory_entry& entry) {
  const std::string file_name = entry.path().filename();
  const std::string name = RemoveDatabaseSuffix(file_name);
  return ValidateDatabaseName(name).ok() && !IsJournalFile(entry) &&
         (name != file_name || !IsEmptyWithoutJournal(entry));
}

// Its methods throw fs::filesystem_error.
class DirectoryLister {
 public:
  DirectoryLister(fs::path directory, bool includes_subdirectories, const NameShard& shard)
      : directory_(std::move(directory)),
        includes_subdirectories_(includes_subdirectories),
        shard_(shard) {}

  Result<std::map<std::string, std::string>> ListFiles() {
    for (const fs::directory_entry& entry : fs::directory_iterator(directory_)) {
      RETURN_IF_ERROR(IsDirectory(entry) ? VisitSubdirectory(entry) : VisitFile(entry));
    }
    if (!has_database_file_ && omitted_count_ > 0) {
      return MakeError(StatusCode::kInvalidArgument,
                       "directory {} has no database file, only the {} omitted entries above",
                       directory_.string(), omitted_count_);
    }
    std::map<std::string, std::string> names_by_path;
    while (!paths_by_name_.empty()) {
      auto node = paths_by_name_.extract(paths_by_name_.begin());
      std::swap(node.key(), node.mapped());
      names_by_path.insert(std::move(node));
    }
    return names_by_path;
  }

 private:
  Status VisitFile(const fs::directory_entry& entry) {
    const std::string file_name = entry.path().filename();
    if (file_name.starts_with('.')) {
      if (HasDatabaseMagic(entry)) ReportOmission(entry, "its name starts with a dot");
      return {};
    }
    if (IsJournalFile(entry)) {
      if (!IsExistingPath(directory_ / RemoveJournalSuffix(file_name))) {
        ReportOmission(entry, "its database file is missing");
      }
      return {};
    }
    const std::string name = RemoveDatabaseSuffix(file_name);
    if (name == file_name && IsEmptyWithoutJournal(entry)) {
      ReportOmission(entry, "it is empty, and its name does not end in .db, .sqlite or .sqlite3");
      return {};
    }
    if (name == file_name && entry.path().has_extension()) {  // Such as a backup.
      PrintWarning(fmt::format("{:?}", file_name),
                   "the name does not end in .db, .sqlite or .sqlite3; if the file is not a "
                   "tenant, delete the database of that name");
    }
    if (entry.is_symlink()) RETURN_IF_ERROR(CheckHasNoAlias(name, file_name));
    return AddFile(name, file_name);
  }

  Status VisitSubdirectory(const fs::directory_entry& subdirectory) {
    const std::string name = subdirectory.path().filename();
    if (!includes_subdirectories_ || name.starts_with('.')) {
      ReportOmission(subdirectory,
                     name.starts_with('.')
                         ? "it is a hidden directory"
                         : "it is a directory; --subdirectories imports one database from each");
      return {};
    }
    std::vector<std::string> paths;
    std::set<fs::path> visited_paths = {fs::canonical(subdirectory)};
    for (fs::recursive_directory_iterator
             entry(subdirectory, fs::directory_options::follow_directory_symlink),
         end;
         entry != end; ++entry) {
      const std::string file_name = entry->path().filename();
      // A journal can disappear at any time.
      if (!IsDirectory(*entry) && IsJournalFile(*entry)) continue;
      // Symbolic links can repeat a file or form a cycle.
      if (IsLinkCycle(*entry)) {
        entry.disable_recursion_pending();
      } else if (!visited_paths.insert(fs::weakly_canonical(*entry)).second) {
        entry.disable_recursion_pending();
        continue;
      }
      // An empty, damaged or encrypted database counts, so that no backup is imported in its place.
      if (HasDatabaseMagic(*entry) || (!IsDirectory(*entry) && !file_name.starts_with('.') &&
                                       RemoveDatabaseSuffix(file_name) != file_name)) {
        paths.push_back(entry->path().lexically_relative(directory_));
      }
    }
    if (paths.size() > 1) {
      return MakeError(StatusCode::kInvalidArgument,
                       "subdirectory {:?} has {} SQLite files, such as {:?} and {:?}; expected one",
                       name, paths.size(), paths[0], paths[1]);
    }
    if (paths.size() == 1) {
      RETURN_IF_ERROR(CheckHasNoAlias(name, paths[0]));
      return AddFile(name, paths[0]);
    }
    ReportOmission(subdirectory, "the directory has no readable SQLite file");
    return {};
  }

  // Two names of one file share their writes, which two databases do not. `path` is a symbolic
  // link, or is in a subdirectory.
  Status CheckHasNoAlias(const std::string& name, const std::string& path) {
    std::error_code error;
    const fs::path target = fs::canonical(directory_ / path, error);
    // An entry that cannot become a database fails only its own import.
    if (error || !fs::is_regular_file(target, error) || !ValidateDatabaseName(name).ok()) return {};
    const fs::directory_entry entry(target);
    if (entry.file_size() != 0 && !HasDatabaseMagic(entry) && !HasJournal(entry)) return {};
    const std::string target_name = target.filename();
    const bool is_target_listed =
        HasOwnDatabaseName(entry) && fs::equivalent(target.parent_path(), directory_);
    const std::string& first_path =
        paths_by_target_.emplace(target, is_target_listed ? target_name : path).first->second;
    if (first_path == path) return {};
    return MakeError(StatusCode::kInvalidArgument,
                     "{:?} and {:?} are one file, but would be two databases; remove a symbolic "
                     "link, or import another directory that has one link to each file",
                     first_path, path);
  }

  Status AddFile(const std::string& name, const std::string& path) {
    has_database_file_ = true;
    if (!shard_.ContainsDatabase(name)) return {};
    const auto [entry, is_new] = paths_by_name_.emplace(name, path);
    if (is_new) return {};
    return MakeError(StatusCode::kInvalidArgument, "{} and {} would both be database {}",
                     entry->second, path, name);
  }

  void ReportOmission(const fs::directory_entry& entry, std::string_view reason) {
    ++omitted_count_;
    PrintWarning(fmt::format("{:?} is not imported", entry.path().filename().string()), reason);
  }

  const fs::path directory_;
  const bool includes_subdirectories_;
  const NameShard shard_;
  bool has_database_file_ = false;  // In any shard.
  std::map<std::string, std::string> paths_by_name_;
  std::map<std::string, std::string> paths_by_target_;  // In any shard.
  size_t omitted_count_ = 0;
};

}  // namespace

Result<std::map<std::string, std::string>> ListDatabaseFiles(const std::string& directory,
                                                             bool includes_subdirectories,
                                                             const NameShard& shard) {
  try {
    return DirectoryLister(directory, includes_subdirectories, shard).ListFiles();
  } catch (const fs::filesystem_error& error) {
    return MakeError(StatusCode::kIoError, "list {}: {}", directory, error.what());
  }
}

}  // namespace coldpage
