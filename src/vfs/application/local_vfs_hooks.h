#pragma once

namespace coldpage {

// Replaces two methods of the host's built-in VFSes, to which other local VFSes forward their
// calls. A newly registered default VFS would miss the connections that are already open.
//  - xFullPathname refuses a Coldpage URI that SQLite has taken for a file name.
//  - xCurrentTimeInt64 suppresses the profile callback of Coldpage's own statements.
// A repeated call does nothing. See journal/local-vfs-hooks.md.
void InstallLocalVfsHooks();

}  // namespace coldpage
