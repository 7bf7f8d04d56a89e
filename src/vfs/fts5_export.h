#pragma once

#include <functional>

#include "keys/temporary_file.h"
#include "util/status.h"

namespace coldpage {

// A TransferOptions::modify_file. It optimizes each FTS5 table of the file that a SQLite
// before 3.44 could corrupt (see fts5_guard.h), which changes no row or search result. A table that
// is damaged, or that this SQLite cannot open, stays unchanged. Equal files give equal results.
struct Fts5ExportOptimizer {
  Status operator()(TemporaryFile& file, uint32_t page_size) const;

  std::string temporary_directory;  // For the changed pages. Empty for TMPDIR.
  // Optional. A page past the end of the file is empty. An error ends the export.
  std::function<Status(uint64_t offset, std::string_view old_page, std::string_view new_page)>
      observe_change;
};

}  // namespace coldpage
