#pragma once

#include <map>
#include <memory>

#include "prefetch/analysis/data_flow.h"
#include "prefetch/interpreter/interpreter.h"
#include "prefetch/interpreter/virtual_table.h"

namespace coldpage {

// The virtual tables of one planning pass. json_each and json_tree are evaluated. Full-text tables
// and R-trees are followed into their shadow tables.
class VirtualTables final : public VirtualTableSource {
 public:
  VirtualTable& GetTable(PassContext& pass, const Program& program,
                         const Instruction& instruction) override;

 private:
  std::map<std::string, std::unique_ptr<VirtualTable>> tables_;
};

// Adds the columns of the shadow tables through which `program` finds its pages. `program` has been
// through AnalyzeDataFlow.
void AddVirtualTableUses(const Program& program, PlannerConnection& connection, PageReader& reader,
                         std::map<TreeColumn, ColumnRole>& uses);

}  // namespace coldpage
