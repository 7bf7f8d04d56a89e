#pragma once

// An application can replace a built-in function, as ICU does for lower, upper and like. Its
// indexes then have other entries, but nothing in the file says so.

#include <map>

#include "btree/computed_index.h"
#include "util/sqlite_api.h"

namespace coldpage {

// Returns SQLite's version number. If the computed indexes of `pages` can call built-in functions
// that `connection` has replaced, the upper bits are an odd hash of their names. If they call a
// function, and its authorizer hides the list, they are kUnlistedFunctionBits. `connection` can be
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
