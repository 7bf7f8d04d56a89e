#pragma once

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "util/sqlite_api.h"

namespace coldpage {

struct Blob {
  std::string bytes;

  bool operator==(const Blob&) const = default;
};

// NULL, integer, real, UTF-8 text or blob.
using SqlValue = std::variant<std::monostate, int64_t, double, std::string, Blob>;

struct NamedArgument {
  std::string name;  // With or without its prefix character.
  SqlValue value;
};

// One SQL text with its bound values. The text can hold several statements, or invalid SQL.
struct BoundStatement {
  std::string sql;
  std::vector<SqlValue> arguments;
  std::vector<NamedArgument> named_arguments;
};

// Returns SQLite's result code. `lifetime` is SQLITE_TRANSIENT, which copies `value`, or
// SQLITE_STATIC.
int BindValue(sqlite3_stmt* statement, int index, const SqlValue& value,
              sqlite3_destructor_type lifetime);

}  // namespace coldpage
