#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "prefetch/interpreter/cursor.h"
#include "prefetch/interpreter/execution_paths.h"
#include "prefetch/policy/lookahead.h"

namespace coldpage {

// The interpreter's state for the main program, or for one call of a trigger.
struct InterpreterFrame {
  struct RowSet {
    std::set<int64_t> rowids;
    std::optional<Register> unknown_rowid;
  };

  InterpreterFrame(const Routine& routine, int parameter_base)
      : routine(routine),
        parameter_base(parameter_base),
        paths(routine),
        cursors(routine.cursor_count),
        has_run_once(routine.instructions.size()) {}

  const Routine& routine;
  int parameter_base;  // The caller's register that Param counts from.
  ExecutionPaths paths;
  std::vector<std::unique_ptr<Cursor>> cursors;
  std::map<int, Location> return_locations;      // By register.
  std::map<int, std::vector<Register>> records;  // The output of each MakeRecord, by address.
  std::map<int, RowSet> row_sets;                // By register.
  std::map<int, LimitProgress> limits;           // By register.
  std::vector<bool> has_run_once;                // By address.
};

}  // namespace coldpage
