#pragma once

#include <spdlog/logger.h>

namespace coldpage {

// Returns the process-wide logger. It writes warnings and errors to standard error until the
// program changes its level or sinks. Never log credentials or bound values.
spdlog::logger& GetLogger();

}  // namespace coldpage
