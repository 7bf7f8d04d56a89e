#pragma once

#include <optional>

#include "fetch/cost_model.h"
#include "fetch/load_monitor.h"

namespace coldpage {

// Learns the transfer rates of one connection and of the whole process, and detects congestion as
// transfers that are much slower. A wide round that fills the process's own link is not congestion.
// Not thread-safe.
class BandwidthModel {
 public:
  // The body of a reply, from its headers onwards.
  struct Transfer {
    TimePoint start_time;
    double start_connection_seconds = 0;
    double delay_seconds = 0;  // Behind the expected progress, at the last call of RecordProgress.
    double stall_seconds = 0;  // The part of `delay_seconds` that is not counted as congestion.
  };

  Transfer StartTransfer(TimePoint now);
  // Returns the load that recent transfers show. `byte_count` is what is known to have arrived.
  // A transfer that `reports_progress` shows load only through RecordProgress, because its total
  // time includes the time for which its bytes waited in the socket. While `is_link_full`, only
  // such a transfer, or one near the peak rate, lowers the node's rate. A herd or a scan would
  // otherwise make the congested rate the expected one, and hide the next congestion.
  LoadState EndTransfer(const Transfer& transfer, uint64_t byte_count, bool reports_progress,
                        TimePoint now, bool is_link_full = false);
  // Returns the load that a transfer shows when only `received_bytes` have arrived.
  LoadState RecordProgress(Transfer& transfer, uint64_t received_bytes, TimePoint now) const;
  // Returns the time of `transfer`, divided by that of `byte_count` on an unshared link. A small
  // transfer counts as one whose time is measurable.
  double ComputeSlowdown(const Transfer& transfer, uint64_t byte_count, TimePoint now) const;

  // Returns whether the link had a high rate in the last few seconds, and no slow transfer since.
  bool WasLinkRecentlyFast(TimePoint now) const { return now < fast_link_expiry_time_; }

  double GetConnectionBytesPerSecond() const { return connection_rate_.bytes_per_second; }
  double GetNodeBytesPerSecond() const { return node_rate_.bytes_per_second; }

 private:
  struct RateEstimate {
    void AddSample(double sample_bytes_per_second);

    double bytes_per_second = 0;
    int sample_count = 1;  // The prior counts as one.
  };

  // Returns the integral of `transfer_count_` over time.
  double GetConnectionSeconds(TimePoint now) const;
  double GetMeanConcurrency(const Transfer& transfer, TimePoint now) const;
  double GetExcessSeconds(const Transfer& transfer, uint64_t byte_count, TimePoint now) const;
  void SetTransferCount(size_t transfer_count, TimePoint now);

  RateEstimate connection_rate_{CostInputs().connection_bytes_per_second};
  RateEstimate node_rate_{CostInputs().node_bytes_per_second};
  // Bytes a second of the fastest transfers so far. Concurrent transfers on slow connections never
  // lower `connection_rate_`, and only this tells them from those on a congested link.
  std::optional<double> peak_rate_;
  size_t transfer_count_ = 0;
  TimePoint update_time_;
  double connection_seconds_ = 0;  // At `update_time_`.
  double excess_seconds_ = 0;
  TimePoint fast_link_expiry_time_ = TimePoint::min();
};

}  // namespace coldpage
