#include "cli/command_line.h"
#include "util/linked_sqlite.h"

// NOLINTNEXTLINE(bugprone-exception-escape): only a programming error in an option throws.
int main(int argc, char** argv) {
  coldpage::InitializeLinkedSqlite();
  coldpage::CommandLine command_line;
  return command_line.Run(argc, argv);
}
