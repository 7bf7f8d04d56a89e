#include "server/query/query_watch.h"

#include "util/process_limits.h"

namespace coldpage {
namespace {

// An offloaded read waits for the store or a CPU for at most this long at a time.
constexpr Duration kMaxOffloadedReadStall = std::chrono::seconds(1);

}  // namespace

QueryWatch::QueryWatch(const Dependencies& dependencies)
    : run_(dependencies),
      pause_cpu_time_(run_.query.start_cpu_time),
      limit_start_cpu_time_(pause_cpu_time_),
      statement_watch_([this] {
        run_.meter.RecordBlockedProgress(runtime_.GetTime(), thread_);
        return !run_.scope.FindStopReason().ok() || run_.entry.IsCancelled() || IsStalled() ||
               HasExceededCpuLimit();
      }) {
  run_.query.context.SetProgressMonitor(this);
}

Status QueryWatch::CheckProgress(Phase phase) {
  if (phase == Phase::kEndingWrite) {
    const bool is_check_due = runtime_.GetTime() >= run_.scope.GetNextCheckTime();
    return is_check_due && HasExceededCpuLimit() ? MakeCpuLimitError() : Status();
  }
  // An index repair continues without its client, or else every retry would start it again.
  run_.scope.SetServesClient(phase != Phase::kCheckingIndexes);
  if (run_.entry.IsCancelled()) return {StatusCode::kCancelled, "an operator cancelled the query"};
  if (IsStalled()) return {StatusCode::kUnavailable, "the offloaded read has stalled"};
  if (runtime_.GetTime() < run_.scope.GetNextCheckTime()) return {};
  RETURN_IF_ERROR(run_.scope.FindStopReason());
  // A request that waits for its commit has done its work.
  if (exceeded_limit_milliseconds_ != 0 || (phase == Phase::kStepping && HasExceededCpuLimit())) {
    return MakeCpuLimitError();
  }
  run_.meter.RecordProgress(runtime_.GetTime());
  return phase == Phase::kWaiting ? Status() : run_.scope.YieldSlot();
}

void QueryWatch::SetCountsCpuTime(bool counts_cpu_time) {
  if (counts_cpu_time == counts_cpu_time_) return;
  if (!counts_cpu_time) {
    pause_cpu_time_ = GetThreadCpuTime();
  } else if (HasCpuLimit()) {
    limit_start_cpu_time_ = limit_start_cpu_time_.load() + (GetThreadCpuTime() - pause_cpu_time_);
  }
  counts_cpu_time_ = counts_cpu_time;
}

uint32_t QueryWatch::GetCpuLimitMilliseconds() const {
  if (run_.query.consume_row) return 0;
  // A cold query has no manifest at its start, so each check reads the limit.
  const ManifestPointer latest = run_.tracker.GetLatest();
  return latest ? latest->manifest.settings().max_query_milliseconds() : 0;
}

Status QueryWatch::MakeCpuLimitError() const {
  return MakeError(StatusCode::kLimitExceeded,
                   "the request used more than the database's limit of {} ms of CPU time; add an "
                   "index, divide the work among requests, or ask an operator to raise "
                   "--max-query-time",
                   exceeded_limit_milliseconds_.load());
}

bool QueryWatch::HasExceededCpuLimit() {
  if (exceeded_limit_milliseconds_ != 0) return true;
  const uint32_t limit = GetCpuLimitMilliseconds();
  if (limit == 0) return false;
  // In this order, a concurrent pause cannot add to the difference.
  const Duration cpu_time = GetCpuTimeOfThread(thread_);
  if (!counts_cpu_time_ ||
      cpu_time - limit_start_cpu_time_.load() <= std::chrono::milliseconds(limit)) {
    return false;
  }
  exceeded_limit_milliseconds_ = limit;
  return true;
}

bool QueryWatch::IsStalled() {
  if (run_.query.is_offloaded &&
      runtime_.GetTime() > run_.scope.GetNextCheckTime() + kMaxOffloadedReadStall) {
    was_stalled_ = true;
  }
  return was_stalled_;
}

}  // namespace coldpage
