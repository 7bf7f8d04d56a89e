#include "cluster/probe_round.h"

namespace coldpage {

void ProbeRound::AddResult(const Member& source, ProbeResult result) {
  const MutexLock lock(mutex_);
  const TimePoint now = runtime_.GetTime();
  report_count_ += source != target_ ? 1 : 0;
  if (result == ProbeResult::kFailed) {
    has_direct_failure_ |= source == target_;
    reported_failure_count_ += source != target_ && now <= GetReportDeadline() ? 1 : 0;
  } else if (result != ProbeResult::kNoReport) {
    outcome_.SetValue({result, source, now});
  }
  EndIfFailed();
}

void ProbeRound::AddDirectTimeout() {
  const MutexLock lock(mutex_);
  has_direct_failure_ = true;
  EndIfFailed();
}

void ProbeRound::EndIfFailed() {
  const bool is_confirmed = HasProbers() && 2 * reported_failure_count_ >= prober_count_;
  if (!has_direct_failure_ || (!is_confirmed && report_count_ < prober_count_)) return;
  outcome_.SetValue(
      {is_confirmed ? ProbeResult::kFailed : ProbeResult::kNoReport, {}, runtime_.GetTime()});
}

bool ProbeRound::CanBeShared(const Member& target) const {
  if (target != target_) return false;
  if (!outcome_.IsReady()) return true;
  // A node that refused connections can have been restarted since.
  return JustifiesRevocation() && outcome_.WaitForValue().end_time >= start_time_ + kProbeTimeout;
}

bool ProbeRound::IsOutdated() const {
  return outcome_.IsReady() &&
         runtime_.GetTime() >= outcome_.WaitForValue().end_time + kMaxProbeAge;
}

bool ProbeRound::JustifiesRevocation() const {
  const Outcome& outcome = outcome_.WaitForValue();
  return permits_revocation_ && !IsOutdated() &&
         (outcome.result == ProbeResult::kFailed || outcome.result == ProbeResult::kStalled);
}

}  // namespace coldpage
