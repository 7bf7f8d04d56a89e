#include "vfs/application/shell_exit.h"

#include <atomic>
#include <cstdio>
#include <cstdlib>

#include "util/sqlite_api.h"
#include "vfs/call_stack.h"

namespace coldpage {
namespace {

constinit std::atomic<bool> has_shell_commit_failed = false;

[[gnu::destructor]] void ReplaceShellExitCode() {
  if (!has_shell_commit_failed) return;
  std::fputs("coldpage: a write of a dot command has failed\n", stderr);
  std::fflush(nullptr);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace

bool IsInShellCommand() {
  return FindCaller(reinterpret_cast<const void*>(sqlite3_exec)).file_name == "sqlite3";
}

void FailShellAtExit() { has_shell_commit_failed = true; }

}  // namespace coldpage
