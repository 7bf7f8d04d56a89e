#pragma once

#include <map>
#include <memory>

#include "prefetch/data_flow.h"
#include "prefetch/interpreter.h"
#include "prefetch/virtual_table.h"

namespace coldpage {

// The virtual tables of one planning pass. json_each and json_tree are evaluated. Full-text tables
// and R-trees are followed into their shadow tables.
class VirtualTables {
 public:
  // Returns the table of a VOpen or VUpdate instruction. Every call has the same `pass`.
  VirtualTable& GetTable(PassContext& pass, const Program& program, const Instruction& instruction);

 private:
  std::map<std::string, std::unique_ptr<VirtualTable>> tables_;
};

// Adds the columns of the shadow tables through which `program` finds its pages. `program` has been
// through AnalyzeDataFlow.
void AddVirtualTableUses(const Program& program, PlannerConnection& connection, PageView& view,
                         std::map<TreeColumn, ColumnUse>& uses);

}  // namespace coldpage
