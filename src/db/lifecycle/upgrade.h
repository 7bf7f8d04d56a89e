#pragma once

// The checks of an upgrade between releases. See docs/upgrades.md. Every function blocks.

#include "db/engine/engine.h"

namespace coldpage {

struct UpgradeStatus {
  StoreFormat store_format = 0;
  // The unrevoked leases, most recently renewed first. A killed process can have one.
  std::vector<LeaseRecord> leases;
};

// Returns the unrevoked ones among the `max_count` most recently written leases, in that order. A
// damaged lease counts as one of the previous release.
Result<std::vector<LeaseRecord>> ReadUnrevokedLeases(FetchScheduler& scheduler, size_t max_count);

// Writes nothing.
Result<UpgradeStatus> ReadUpgradeStatus(Engine& engine);

// Gives the store kNewestStoreFormat, irreversibly. Refuses while a process that cannot read it
// renews a lease, and revokes the leases of such processes that have stopped.
Status FinalizeUpgrade(Engine& engine);

// Returns MakeObsoleteNodeError if one of the most recently renewed leases belongs to a node that
// replies, and cannot read kPreviousStoreFormat.
Status CheckForObsoleteNodes(FetchScheduler& scheduler, PeerClient& peer_client);

}  // namespace coldpage
