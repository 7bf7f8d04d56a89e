#pragma once

#include <cstdint>

namespace coldpage {

// Returns the number of descriptors that this process may open.
uint64_t GetDescriptorLimit();
// Returns the lower of the thread limits of this process's user and of its container. Other
// processes can count against both.
uint64_t GetThreadLimit();

}  // namespace coldpage
