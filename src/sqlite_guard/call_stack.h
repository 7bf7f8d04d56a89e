#pragma once

namespace coldpage {

// Locates SQLite's machine code, which must be in a shared library. Call it once, before
// CanDiscardFrames.
void LocateSqliteCode();

// Returns whether a jump to the function whose frame is at `target_frame` would discard only frames
// of SQLite, so that it skips no destructor and leaves no lock of libc or Coldpage held.
//
// The frames above SQLite's are those of the caller. In a signal handler, `hook_return_address` is
// null, and the signal must have interrupted SQLite or a stateless libc function that SQLite
// called. In a hook that SQLite called, it is the hook's return address. Async-signal-safe.
bool CanDiscardFrames(const void* target_frame, const void* hook_return_address);
// As CanDiscardFrames in a signal handler, but also accepts the frames of the shared library that
// contains `extension_address`, unless they have destructors or exception handlers.
bool CanDiscardExtensionFrames(const void* target_frame, void* extension_address);

}  // namespace coldpage
