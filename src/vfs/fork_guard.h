#pragma once

#include "util/status.h"

namespace coldpage {

// Called when the process starts to depend on background threads, which fork does not copy.
void EnableForkGuard();
// Returns whether this process was forked after EnableForkGuard.
bool IsForkedChild();
// The error of every operation in such a process.
Status MakeForkError();

}  // namespace coldpage
