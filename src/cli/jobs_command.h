#pragma once

#include "cli/command_line.h"

namespace coldpage {

void AddJobsCommand(CommandLine& command_line);

}  // namespace coldpage
