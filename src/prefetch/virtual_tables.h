#pragma once

#include <map>
#include <memory>

#include "prefetch/cursor.h"
#include "prefetch/data_flow.h"
#include "prefetch/fts5_schema.h"

namespace coldpage {

// The virtual tables of one planning pass. json_each and json_tree are evaluated, and FTS5 is
// followed into its shadow tables. Any other module has one row of unknown values.
class VirtualTables {
 public:
  VirtualTables(PageView& view, PlannerConnection& connection)
      : view_(view), connection_(connection) {}

  std::unique_ptr<Cursor> OpenCursor(const Program& program, const Instruction& instruction);
  // `arguments` are those of xUpdate.
  void Update(const Program& program, const Instruction& instruction, Key arguments);

 private:
  PageView& view_;
  PlannerConnection& connection_;
  std::map<std::string, std::optional<Fts5Schema>> fts5_schemas_;
};

// Adds the columns of the shadow tables through which `program` finds its pages.
void AddVirtualTableUses(const Program& program, const PlannerConnection& connection,
                         std::map<TreeColumn, ColumnUse>& uses);

}  // namespace coldpage
