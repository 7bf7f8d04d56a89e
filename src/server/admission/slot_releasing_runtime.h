#pragma once

#include "util/runtime.h"

namespace coldpage {

// Returns the system runtime, except that a thread with an AdmissionController ticket gives up its
// slot while it waits on a Condition. It is never destroyed.
Runtime& GetSlotReleasingRuntime();

}  // namespace coldpage
