#pragma once

#include <string>

#include "util/status.h"

namespace coldpage {

// Token files are rotated, so call this for each request.
Result<std::string> ReadTokenFile(const std::string& path);

}  // namespace coldpage
