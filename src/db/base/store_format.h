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

// What the processes of a store may rely on. Code tests a member, never a format number, so that a
// new format disables nothing in the stores of an earlier one.
struct StoreFeatures {
  bool polls_leases = false;      // Leases last long, and heartbeats name the members.
  bool records_requests = false;  // A write that may have run can be resent.
  bool enforces_settings = false;
  bool retains_deleted_databases = false;
  bool checks_index_versions = false;
};

constexpr StoreFeatures GetStoreFeatures(StoreFormat format) {
  return {.polls_leases = format >= 3,
          .records_requests = format >= 3,
          .enforces_settings = format >= 3,
          .retains_deleted_databases = format >= 3,
          .checks_index_versions = format >= 3};
}

// What a process announces about its build. The defaults describe a build that announces nothing.
struct BuildInfo {
  std::string version = "0.1.0";
  StoreFormat max_format = kPreviousStoreFormat;  // It reads this format and all earlier ones.

  StoreFeatures GetFeatures() const { return GetStoreFeatures(max_format); }
  bool operator==(const BuildInfo&) const = default;
};

// Returns the error of a process that does not write because node `node_id` cannot read
// kPreviousStoreFormat.
Status MakeObsoleteNodeError(const std::string& node_id);

}  // namespace coldpage
