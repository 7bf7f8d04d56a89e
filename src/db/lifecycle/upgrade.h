#pragma once

// The checks of an upgrade between releases. See docs/guides/upgrades.md. Every function blocks.

#include "db/engine/engine.h"

namespace coldpage {

struct UpgradeStatus {
  StoreFormat store_format = 0;
  // The unrevoked leases, most recently renewed first. A killed process can have one.
  std::vector<LeaseRecord> leases;
};

// Writes nothing.
Result<UpgradeStatus> ReadUpgradeStatus(Engine& engine);

// Returns whether a call of FinalizeUpgrade has started to change the format, and none has
// succeeded since. Writes nothing.
Result<bool> IsFinalizationUnfinished(Engine& engine);

// Gives the store kNewestStoreFormat, irreversibly, and then each manifest its version. Refuses
// while a process that cannot read that format holds a lease, and revokes the leases of such
// processes that have stopped. Another call continues after an error or an interruption.
Status FinalizeUpgrade(Engine& engine);

}  // namespace coldpage
