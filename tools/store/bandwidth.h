#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "tools/store/profile.h"

namespace coldpage::rig {

// Divides the bandwidth of the nodes and of the store among the active transfers, uploads and
// downloads alike, with max-min fairness. Thread-safe.
class BandwidthAllocator {
 public:
  // Holds a share of the bandwidth during its lifetime.
  class Transfer {
   public:
    Transfer(BandwidthAllocator& allocator, std::string_view user_agent);
    Transfer(const Transfer&) = delete;
    Transfer& operator=(const Transfer&) = delete;
    ~Transfer();

    // Returns the current rate of this transfer in MB/s, which is infinite without a limit.
    double GetRate(const Profile& profile) const;

   private:
    BandwidthAllocator& allocator_;
    std::map<std::string, size_t>::iterator node_;
  };

  // Returns the number of transfers, of which those of a node at its own limit count in proportion
  // to their rate.
  double GetWeightedTransferCount(const Profile& profile);
  // Sets the weighted count of the other gateways' transfers, which use the same shared bandwidth.
  // `request_time` is when the coordinator was asked for it.
  void SetRemoteTransferCount(double transfer_count, std::optional<TimePoint> request_time = {});
  // Returns zero without a coordinator.
  Duration GetRemoteTransferCountAge(TimePoint now);

 private:
  // Returns the rate of a transfer that only the shared limit restricts. Requires `mutex_`.
  double ComputeSharedRate(double node_limit, double shared_limit) const;

  std::mutex mutex_;
  std::map<std::string, size_t> transfer_counts_;  // By User-Agent.
  size_t total_transfer_count_ = 0;
  double remote_transfer_count_ = 0;
  std::optional<TimePoint> remote_transfer_count_time_;
};

}  // namespace coldpage::rig
