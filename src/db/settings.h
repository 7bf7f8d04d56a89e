#pragma once

// The operator's settings of one database. They are in its manifest, so every node, command and
// extension applies them to its next transaction.

#include "db/engine.h"
#include "format/manifest.pb.h"

namespace coldpage {

struct SettingsChange {
  std::optional<uint64_t> max_bytes;
  std::optional<bool> blocks_writes;
  bool revokes_tokens = false;
};

// Returns the settings after `change`, which can be empty. Blocks.
Result<DatabaseSettings> ChangeSettings(Engine& engine, const std::string& database_name,
                                        const SettingsChange& change);

// Returns an error if the settings forbid a commit that takes the database from `base_bytes` to
// `new_bytes`.
Status CheckSettingsAllowCommit(const Manifest& manifest, uint64_t base_bytes, uint64_t new_bytes);

}  // namespace coldpage
