#pragma once

#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "util/sqlite_api.h"

namespace coldpage {

// Makes the date functions and JSON extractions of `connection` approximate those of SQLite 3.40.
// They call the built-in functions of `evaluator`, which must be another connection. No statement
// may run on `connection` after this object is destroyed.
// With a null `evaluator`, only the date functions are replaced, and they return NULL.
class LegacyFunctions {
 public:
  LegacyFunctions(sqlite3* connection, sqlite3* evaluator);
  LegacyFunctions(const LegacyFunctions&) = delete;
  LegacyFunctions& operator=(const LegacyFunctions&) = delete;

  // Returns whether a function has formatted hour 24, or a day after the end of its month. The
  // result for such a date is that of this version.
  bool HasFormattedOverflowingDate() const { return has_formatted_overflowing_date_; }

 private:
  struct Function {
    LegacyFunctions* owner = nullptr;
    std::string_view name;
    std::map<size_t, StatementHandle> calls;  // By argument count.
  };

  static void CallFunction(sqlite3_context* context, int argument_count, sqlite3_value** arguments);
  void ComputeResult(sqlite3_context* context, Function& function,
                     std::span<sqlite3_value*> arguments);

  sqlite3* const evaluator_;
  std::vector<Function> functions_;
  bool has_formatted_overflowing_date_ = false;
};

}  // namespace coldpage
