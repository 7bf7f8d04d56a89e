#include <csignal>

#include "cli/cluster_command.h"
#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/serve_command.h"
#include "server/monitoring/crash_reporter.h"
#include "sqlite_guard/sqlite_guard.h"
#include "util/file_descriptor.h"
#include "util/linked_sqlite.h"

namespace {

// Blocked and ignored signals survive exec. SIGHUP and SIGINT stay ignored, as nohup and a shell's
// background jobs require.
void ResetInheritedSignals() {
  sigset_t signals;
  sigemptyset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  signal(SIGCHLD, SIG_DFL);
}

}  // namespace

// NOLINTNEXTLINE(bugprone-exception-escape): only a programming error in an option throws.
int main(int argc, char** argv) {
  ResetInheritedSignals();
  coldpage::ReserveStandardDescriptors();
  coldpage::RequireBundledSqliteVersion();
  coldpage::InitializeLinkedSqlite();
  coldpage::InstallCrashHandler();
  coldpage::InstallSqliteGuard();
  coldpage::CommandLine command_line;
  coldpage::AddTransferCommands(command_line);
  coldpage::AddLifecycleCommands(command_line);
  coldpage::AddSqlCommand(command_line);
  coldpage::AddExplainCommand(command_line);
  coldpage::AddInspectionCommands(command_line);
  coldpage::AddHistoryCommands(command_line);
  coldpage::AddChangesCommand(command_line);
  coldpage::AddMaintenanceCommands(command_line);
  coldpage::AddSettingsCommands(command_line);
  coldpage::AddActivityCommands(command_line);
  coldpage::AddNodesCommand(command_line);
  coldpage::AddKeyCommands(command_line);
  coldpage::AddBackupCommand(command_line);
  coldpage::AddUpgradeCommand(command_line);
  coldpage::AddServeCommand(command_line);
  coldpage::AddClusterCommand(command_line);
  coldpage::AddTokenCommand(command_line);
  return command_line.Run(argc, argv);
}
