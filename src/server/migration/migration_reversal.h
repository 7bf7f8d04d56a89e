#pragma once

// Recognizes a down section by its statements, whatever its marker is.

#include <string_view>

#include "util/status.h"

namespace coldpage {

// Fails if the statements after a comment line remove all that those before it write, and do
// nothing else.
Status CheckHasNoReversal(std::string_view sql);

}  // namespace coldpage
