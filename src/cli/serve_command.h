#pragma once

#include "cli/command_line.h"

namespace coldpage {

void AddServeCommand(CommandLine& command_line);
// Prints a JWT for one database.
void AddTokenCommand(CommandLine& command_line);

}  // namespace coldpage
