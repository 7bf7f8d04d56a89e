#pragma once

// An application can replace a built-in function, as ICU does for lower, upper and like. Its
// indexes then have other entries, but nothing in the file says so.

#include <map>

#include "btree/computed_index.h"
#include "util/sqlite_api.h"

namespace coldpage {

inline constexpr int kVersionBitCount = 22;
// The index version of a database whose indexes no SQLite is known to agree with, and which can be
// those of replaced functions. No result of ComputeIndexVersion has these upper bits.
inline constexpr uint32_t kUnknownFunctionsVersion = 2U << kVersionBitCount;

inline bool MayHaveReplacedFunctions(uint32_t index_version) {
  return (index_version >> kVersionBitCount) != 0;
}

// Returns SQLite's version number. If the indexes of `pages` can call built-in functions
// that `connection` has replaced, the upper bits are a hash of their names. `connection` can be
// null.
Result<uint32_t> ComputeIndexVersion(PageSource& pages, sqlite3* connection);

// Makes `connection` call the replacements of built-in functions on `host`, which can be null. No
// statement may run on `connection` after this object is destroyed.
class HostFunctionProxy {
 public:
  HostFunctionProxy(sqlite3* connection, sqlite3* host);

 private:
  struct Function {
    sqlite3* host = nullptr;
    std::string name;
    std::map<int, StatementHandle> calls;  // By argument count.
  };

  static void CallFunction(sqlite3_context* context, int argument_count, sqlite3_value** arguments);

  std::map<std::string, Function> functions_;
};

}  // namespace coldpage
