#pragma once

#include <deque>

#include "fetch/cost_model.h"

namespace coldpage {

// Estimates the share of its limits that this process should use, from the replies that it sees.
// Every node halves its share while transfers are slow or throttled, and raises it linearly
// otherwise, so nodes divide the store's capacity without a coordinator. Not thread-safe.
class CongestionController {
 public:
  static constexpr double kMinCapacityFactor = 1.0 / 32;

  void RecordReply(bool is_throttled, TimePoint now);
  // `transfer_time` runs from the headers of a reply to the end of its body. At that end, the
  // process was receiving `concurrent_count` bodies.
  void RecordTransfer(uint64_t byte_count, Duration transfer_time, size_t concurrent_count,
                      TimePoint now);

  // Returns a value in [kMinCapacityFactor, 1].
  double GetCapacityFactor(TimePoint now) const;
  // Returns the recent transfer rate of one connection.
  double GetBytesPerSecond() const { return 1 / recent_seconds_per_byte_; }
  // Returns the estimated limit of all connections together.
  double GetNodeBytesPerSecond() const { return node_bytes_per_second_; }

 private:
  static constexpr double kNominalBytesPerSecond = CostInputs().connection_bytes_per_second;
  static constexpr double kNominalNodeBytesPerSecond = CostInputs().node_bytes_per_second;

  struct Transfer {
    TimePoint end_time;
    uint64_t byte_count = 0;
  };

  // Returns the rate of all transfers that have ended in the `interval` before `now`.
  double MeasureNodeRate(Duration interval, TimePoint now) const;
  void UpdateNodeRate(double measured_bytes_per_second, bool is_saturated);
  void ReduceCapacity(TimePoint now);

  double reduced_factor_ = 1;
  TimePoint reduction_time_ = TimePoint::min();
  double throttled_fraction_ = 0;
  double slow_fraction_ = 0;
  TimePoint first_slow_time_ = kNoDeadline;  // Every transfer since then has been slow.
  double uncongested_bytes_per_second_ = kNominalBytesPerSecond;
  double recent_seconds_per_byte_ = 1 / kNominalBytesPerSecond;
  double node_bytes_per_second_ = kNominalNodeBytesPerSecond;
  std::deque<Transfer> recent_transfers_;  // Newest first.
};

}  // namespace coldpage
