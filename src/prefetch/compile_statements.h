#pragma once

#include <vector>

#include "fleet/fleet_state.h"
#include "prefetch/analysis/data_flow.h"
#include "prefetch/analysis/section_recorder.h"
#include "prefetch/bytecode/planner_connection.h"

namespace coldpage {

struct CompiledStatements {
  std::vector<Program> programs;
  // The objects of the external sections that the programs use. Some of the parts can suffice.
  std::vector<SectionInfo> sections;
  // Those of them that the keys of the recorded statements select.
  std::vector<SectionInfo> predicted_sections;
  std::vector<SectionRecorder> recorders;  // Of the statements that were recorded.
};

// With `fleet_state`, it records each statement's sections, and the seek key columns that have
// none.
CompiledStatements CompileStatements(PlannerConnection& connection, PageReader& reader,
                                     std::span<const BoundStatement> statements,
                                     FleetState* fleet_state, const FetchContext& context);

}  // namespace coldpage
