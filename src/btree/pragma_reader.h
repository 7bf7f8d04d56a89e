#pragma once

#include <string>
#include <vector>

#include "util/sqlite_api.h"

namespace coldpage {

using PragmaRow = std::vector<std::string>;  // NULL is an empty string.

// Runs the schema pragmas of an untrusted database, with a limit on the size of all results.
class PragmaReader {
 public:
  explicit PragmaReader(sqlite3* connection) : connection_(connection) {}

  // Returns no rows once a call has failed.
  std::vector<PragmaRow> QueryRows(const char* pragma, const std::string& name);
  bool HasFailed() const { return has_failed_; }

 private:
  sqlite3* const connection_;
  uint64_t byte_count_ = 0;
  bool has_failed_ = false;
};

}  // namespace coldpage
