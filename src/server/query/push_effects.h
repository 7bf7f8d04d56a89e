#pragma once

// A lexical analysis of what the statements of a push can write, also through triggers.

#include <map>
#include <set>
#include <span>

#include "prefetch/bytecode/bound_statement.h"
#include "util/status.h"

namespace coldpage {

// All names of tables and columns are in lower case.
struct TableEffects {
  std::set<std::string> events;  // "insert", "update" and "delete".
  // The other members describe only the writes of triggers.
  std::string inserting_trigger_name;
  std::set<std::string> assigned_columns;
  // The name of the trigger for each column that one computes from its own value, as in n = n + 1.
  std::map<std::string, std::string> accumulated_columns;
};

using PushEffects = std::map<std::string, TableEffects>;  // By the table's name.

// kIoError means that `connection` holds the error of a SQLite call.
Result<PushEffects> AnalyzePushEffects(sqlite3* connection,
                                       std::span<const BoundStatement> changes);

}  // namespace coldpage
