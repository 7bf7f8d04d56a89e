#pragma once

// Finds the lease holders that run another release. See docs/guides/upgrades.md. Every function
// blocks.

#include "db/lease/lease_revoker.h"

namespace coldpage {

using LeaseFilter = std::function<bool(const LeaseRecord&)>;

// Returns the unrevoked ones among the `max_count` most recently written leases, in that order. A
// damaged lease counts as one of release 0.1.0.
Result<std::vector<LeaseRecord>> ReadUnrevokedLeases(FetchScheduler& scheduler, size_t max_count);

// Revokes the stopped holders that `is_old` selects from ReadUnrevokedLeases. Returns kBusy if one
// is running, with a message that is a list of their ids and versions.
Status EndOldHolders(FetchScheduler& scheduler, LeaseRevoker& revoker, size_t max_count,
                     const LeaseFilter& is_old);

}  // namespace coldpage
