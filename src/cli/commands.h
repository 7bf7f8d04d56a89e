#pragma once

#include "cli/command_line.h"

namespace coldpage {

// import, export
void AddTransferCommands(CommandLine& command_line);
// create, delete, list, fork
void AddLifecycleCommands(CommandLine& command_line);
void AddSqlCommand(CommandLine& command_line);
void AddExplainCommand(CommandLine& command_line);
// inspect, verify
void AddInspectionCommands(CommandLine& command_line);
// versions, snapshot, restore
void AddHistoryCommands(CommandLine& command_line);
// compact, gc
void AddMaintenanceCommands(CommandLine& command_line);
void AddSettingsCommands(CommandLine& command_line);
// usage, queries
void AddActivityCommands(CommandLine& command_line);
void AddChangesCommand(CommandLine& command_line);
void AddNodesCommand(CommandLine& command_line);
// key rotate, key destroy
void AddKeyCommands(CommandLine& command_line);
void AddBackupCommand(CommandLine& command_line);
void AddUpgradeCommand(CommandLine& command_line);

}  // namespace coldpage
