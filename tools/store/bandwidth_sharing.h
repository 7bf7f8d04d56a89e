#pragma once

// Applies one shared bandwidth limit to several gateways. Each reports its number of transfers to a
// coordinator, which is any rig, and gets the total of the others in the reply.

#include <thread>

#include "tools/store/bandwidth.h"

namespace coldpage::rig {

// The coordinator's table. Thread-safe.
class GatewayTransferTable {
 public:
  // Returns the sum of the other gateways' unexpired counts.
  double ExchangeTransferCount(const std::string& gateway_id, double transfer_count, TimePoint now);

 private:
  struct Entry {
    double transfer_count = 0;
    TimePoint expiry_time;
  };

  std::mutex mutex_;
  std::map<std::string, Entry> entries_;  // By gateway id.
};

// Updates the remote transfer count of `allocator` until a stop is requested. While the coordinator
// is unreachable, the last count stays in effect.
void ShareBandwidth(const std::stop_token& stop_token, const std::string& coordinator_url,
                    BandwidthAllocator& allocator, const std::function<Profile()>& get_profile);

}  // namespace coldpage::rig
