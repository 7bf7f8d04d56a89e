#pragma once

#include "cluster/peer_protocol.h"
#include "cluster/peer_transport.h"
#include "util/future.h"

namespace coldpage {

// kStalled is the probed node's own statement that it is cut off from the store.
enum class ProbeResult { kNoReport, kFailed, kStalled, kNotServing, kServing };

// Combines one direct probe of a node with the reports of other members. Ends at the first results
// that are sufficient, so that a failed prober causes no delay. Thread-safe.
class ProbeRound {
 public:
  struct Outcome {
    ProbeResult result = ProbeResult::kNoReport;  // kFailed needs half of the probers, and one.
    Member next_hop;                              // If kServing.
    TimePoint end_time;
  };

  // `prober_count` excludes this node.
  ProbeRound(Runtime& runtime, Member target, size_t prober_count, bool permits_revocation)
      : runtime_(runtime),
        target_(std::move(target)),
        prober_count_(prober_count),
        permits_revocation_(permits_revocation) {}

  // `source` is the target for the direct probe, and else the prober.
  void AddResult(const Member& source, ProbeResult result);
  // The direct probe has had no reply for kProbeTimeout. Its result follows.
  void AddDirectTimeout();
  // A later report of a failure is ignored: the network has delayed it, and maybe the probe too.
  TimePoint GetReportDeadline() const { return start_time_ + kProbeReportTimeout; }
  const Future<Outcome>& GetOutcome() const { return outcome_; }
  bool HasProbers() const { return prober_count_ > 0; }
  // Returns whether the round is running, or has just ended with a timeout that justifies a
  // revocation.
  bool CanBeShared(const Member& target) const;
  // Returns whether the round ended at least kMaxProbeAge ago.
  bool IsOutdated() const;
  // Blocks until the round has ended.
  bool JustifiesRevocation() const;

 private:
  void EndIfFailed() REQUIRES(mutex_);

  Runtime& runtime_;
  const Member target_;
  const size_t prober_count_;
  const bool permits_revocation_;
  const TimePoint start_time_ = runtime_.GetTime();
  const Future<Outcome> outcome_{runtime_};
  Mutex mutex_;
  size_t report_count_ GUARDED_BY(mutex_) = 0;
  size_t reported_failure_count_ GUARDED_BY(mutex_) = 0;
  bool has_direct_failure_ GUARDED_BY(mutex_) = false;
};

}  // namespace coldpage
