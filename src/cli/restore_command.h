#pragma once

#include "cli/command_line.h"

namespace coldpage {

void AddRestoreCommand(CommandLine& command_line);

}  // namespace coldpage
