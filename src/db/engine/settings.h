#pragma once

// The operator's settings of one database. They are in its manifest, so every node, command and
// extension applies them to its next transaction.

#include "db/engine/engine.h"
#include "format/manifest.pb.h"
#include "sqlite_file/page_changes.h"

namespace coldpage {

// A token's "iat" can be this far ahead of the time at which it was issued.
inline constexpr std::chrono::milliseconds kMaxIssuerClockLead = std::chrono::seconds(5);

struct SettingsChange {
  bool IsEmpty() const {
    return !max_bytes && !blocks_writes && !max_request_rate && !max_query_milliseconds &&
           !revokes_tokens;
  }

  std::optional<uint64_t> max_bytes;
  std::optional<bool> blocks_writes;
  std::optional<uint32_t> max_request_rate;
  std::optional<uint32_t> max_query_milliseconds;
  bool revokes_tokens = false;
};

// Returns the settings after `change`, which can be empty. Blocks.
Result<DatabaseSettings> ChangeSettings(Engine& engine, const std::string& database_name,
                                        const SettingsChange& change);

// For a limit that a node of an earlier release would ignore. `feature` names it in the error.
Status RequireFencedStore(const Engine& engine, std::string_view feature);

Status CheckWritesAreNotBlocked(const Manifest& manifest);
// Returns an error if the settings forbid a commit of `changes` to `base`. Blocks.
Status CheckSettingsAllowCommit(const Manifest& manifest, PageSource& base, PageChanges& changes);

// Returns kTokenRevoked unless `issue_time` follows `revocation_time`. An admin has no issue time.
Status CheckTokenIssueTime(const std::string& database_name, uint64_t revocation_time,
                           std::optional<uint64_t> issue_time);

}  // namespace coldpage
