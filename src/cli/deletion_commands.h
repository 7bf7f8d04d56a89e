#pragma once

#include "cli/command_line.h"

namespace coldpage {

// Adds delete and undelete.
void AddDeletionCommands(CommandLine& command_line);

}  // namespace coldpage
