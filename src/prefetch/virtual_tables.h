#pragma once

#include <map>
#include <memory>

#include "prefetch/cursor.h"
#include "prefetch/side_connection.h"

namespace coldpage {

// The virtual tables of one planning pass. json_each and json_tree are evaluated. Any other module
// has one row of unknown values.
class VirtualTables {
 public:
  VirtualTables(PageView& view, SideConnection& connection)
      : view_(view), connection_(connection) {}

  std::unique_ptr<Cursor> OpenCursor(const Program& program, const Instruction& instruction);
  // `registers` starts with the plan number, the argument count and the arguments.
  Truth Filter(Cursor& cursor, const Instruction& instruction, Key registers);
  // `arguments` are those of xUpdate.
  void Update(const Program&, const Instruction&, Key) {}
  // Returns the result of a function that a virtual table implements, or nullopt for any other.
  std::optional<Register> CallFunction(const std::string&, Key) { return std::nullopt; }

 private:
  PageView& view_;
  SideConnection& connection_;
};

}  // namespace coldpage
