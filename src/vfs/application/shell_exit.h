#pragma once

// The commands .import and .clone of the sqlite3 shell discard the result of their COMMIT, and a
// script can end without another call of the VFS. See journal/bugs/ignored-commit-result.md.

namespace coldpage {

// Returns whether the shell has called sqlite3_exec. It steps typed statements itself.
bool IsInShellCommand();
// Makes the process exit with code 1, after its exit handlers have run.
void FailShellAtExit();

}  // namespace coldpage
