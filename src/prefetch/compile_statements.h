#pragma once

#include <vector>

#include "fleet/fleet_state.h"
#include "prefetch/data_flow.h"
#include "prefetch/side_connection.h"

namespace coldpage {

// Compiles `statements`, and appends to `sections` the join index sections that they need and that
// are not embedded. With `fleet_state`, it records each statement's sections, and the seek key
// columns that have none.
std::vector<Program> CompileStatements(SideConnection& connection, PageView& view,
                                       std::span<const BoundStatement> statements,
                                       FleetState* fleet_state, std::vector<SectionInfo>& sections);

}  // namespace coldpage
