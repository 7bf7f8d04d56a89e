#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "util/status.h"

namespace coldpage {

// Receives the path or database that a warning is about, and its text.
using WarningReporter = std::function<void(std::string_view subject, std::string_view message)>;

struct MigrationFile {
  std::string id;      // The name of the file without its suffix, or that of its directory.
  std::string number;  // The start of `id`, such as "0042" or "2030-01-31". Can be empty.
  std::filesystem::path path;
  Status ambiguity;          // Not ok if the name can be a down file's, or can imply another order.
  bool is_drizzle = false;   // Drizzle's journal lists it.
  std::string journal_time;  // Its field `when` in that journal, or empty.
};

// Returns the number that `name` starts with, or an empty string. A `name` that is too long
// for a file has none.
std::string ParseMigrationNumber(const std::string& name);

// Returns whether `id` can be a later migration of the directory that has `earlier_id`. The id of a
// single script is arbitrary, so ids are comparable only if their numbers have the same form.
bool IsLaterMigrationId(const std::string& id, const std::string& earlier_id);

// Returns the up migrations of `directory`, in order. Fails if an entry may be a migration that
// would be omitted, or if the order is ambiguous.
Result<std::vector<MigrationFile>> ListMigrationFiles(const std::filesystem::path& directory,
                                                      const WarningReporter& report_warning);

}  // namespace coldpage
