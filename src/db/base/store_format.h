#pragma once

#include <cstdint>
#include <string>

#include "util/status.h"

namespace coldpage {

// The version of all objects of a store, taken together. See docs/upgrades.md.
using StoreFormat = uint32_t;

// What the previous release reads. A store has it until its upgrade is finalized.
inline constexpr StoreFormat kPreviousStoreFormat = 2;
inline constexpr StoreFormat kNewestStoreFormat = 3;

// What a process announces about its build. The defaults describe a build that announces nothing.
struct BuildInfo {
  std::string version = "0.1.0";
  StoreFormat max_format = kPreviousStoreFormat;  // It reads this format and all earlier ones.

  bool operator==(const BuildInfo&) const = default;
};

// Returns the error of a process that does not write because node `node_id` cannot read
// kPreviousStoreFormat.
Status MakeObsoleteNodeError(const std::string& node_id);

}  // namespace coldpage
