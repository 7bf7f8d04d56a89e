#pragma once

#include <span>

#include "util/status.h"

namespace coldpage {

// Loads SQLite extensions into every connection that this process opens afterwards, those that
// check or plan included. Each argument is PATH or PATH:ENTRY_POINT. Call it once, before any other
// thread starts.
Status LoadSqliteExtensions(std::span<const std::string> arguments);

}  // namespace coldpage
