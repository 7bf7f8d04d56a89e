#pragma once

#include <CLI/CLI.hpp>

#include "util/runtime.h"

namespace coldpage {

// Adds an option that takes a duration such as 250ms, 90s or 7d.
void AddDurationOption(CLI::App& command, const std::string& name, Duration& duration,
                       const std::string& description);

}  // namespace coldpage
