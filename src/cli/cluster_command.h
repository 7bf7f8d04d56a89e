#pragma once

#include "cli/command_line.h"

namespace coldpage {

void AddClusterCommand(CommandLine& command_line);

}  // namespace coldpage
