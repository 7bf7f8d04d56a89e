#pragma once

#include "tools/store/bandwidth_sharing.h"
#include "tools/store/counters.h"
#include "tools/store/faults.h"
#include "tools/store/request_log.h"
#include "tools/store/shard_router.h"
#include "tools/store/signature.h"

namespace coldpage::rig {

// What all connections share. Thread-safe.
class RigState {
 public:
  Profile GetProfile() const {
    const std::lock_guard lock(mutex_);
    return profile_;
  }

  void SetProfile(const Profile& profile) {
    const std::lock_guard lock(mutex_);
    profile_ = profile;
  }

  // A gateway has `shards`, and any other rig has `storage`.
  std::unique_ptr<ObjectStorage> storage;
  std::unique_ptr<ShardRouter> shards;
  Credentials credentials;
  BandwidthAllocator bandwidth;
  GatewayTransferTable gateway_transfers;
  Counters counters;
  FaultInjector faults;
  std::unique_ptr<RequestLog> request_log;  // Optional.

 private:
  mutable std::mutex mutex_;
  Profile profile_;
};

}  // namespace coldpage::rig
