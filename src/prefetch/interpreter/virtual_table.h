#pragma once

#include <memory>

#include "prefetch/bytecode/program.h"
#include "prefetch/interpreter/cursor.h"

namespace coldpage {

// What one planning pass knows about a virtual table. This base class stands for a module that the
// planner cannot follow: it has one row of unknown values, and MissHistory handles its reads.
class VirtualTable {
 public:
  virtual ~VirtualTable() = default;

  // The table outlives the cursor.
  virtual std::unique_ptr<Cursor> OpenCursor(const Program& /*program*/) {
    return std::make_unique<Cursor>();
  }
  // Predicts the pages that xUpdate with `arguments` and the following commit read. There is at
  // least one argument.
  virtual void PredictUpdate(Key /*arguments*/) {}
};

struct PassContext;

class VirtualTableSource {
 public:
  virtual ~VirtualTableSource() = default;
  // Returns the table of a VOpen or VUpdate instruction. Every call has the same `pass`.
  virtual VirtualTable& GetTable(PassContext& pass, const Program& program,
                                 const Instruction& instruction) = 0;
};

}  // namespace coldpage
