#pragma once

#include <CLI/CLI.hpp>

#include "db/engine/engine.h"

namespace coldpage {

// Adds --restore-window and --reader-grace-period, which take a duration such as 90s or 7d.
void AddRetentionOptions(CLI::App& command, RetentionOptions& options);

}  // namespace coldpage
