#pragma once

#include <string>

namespace coldpage {

// Names the indexes in the exported file at `path` that another version of SQLite can misread, with
// the statement that prepares each. An export cannot know which version will open the file.
void PrintExportWarnings(const std::string& database_name, const std::string& path);

}  // namespace coldpage
