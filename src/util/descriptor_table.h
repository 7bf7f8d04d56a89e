#pragma once

namespace coldpage {

// Raises the limit on open files to its maximum, and grows the descriptor table once. Call it
// before a second thread starts: later, each growth blocks socket() and accept() in all threads for
// an RCU grace period, which is tens of milliseconds.
void ReserveDescriptors();

}  // namespace coldpage
