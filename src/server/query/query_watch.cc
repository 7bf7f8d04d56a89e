#include "server/query/query_watch.h"

#include "util/process_limits.h"

namespace coldpage {
namespace {

constexpr Duration kYieldInterval = std::chrono::milliseconds(2);
// An offloaded read waits for the store or a CPU for at most this long at a time.
constexpr Duration kMaxOffloadedReadStall = std::chrono::seconds(1);

}  // namespace

Status MakeQueryTimeoutError(Duration timeout) {
  return MakeError(StatusCode::kLimitExceeded, "the request ran for more than {} ms",
                   ToMilliseconds(timeout));
}

QueryWatch::QueryWatch(const Dependencies& dependencies)
    : run_(dependencies),
      limit_start_cpu_time_(run_.query.start_cpu_time),
      next_check_time_(run_.query.start_time + kYieldInterval),
      statement_watch_([this] {
        return HasTimedOut() || run_.entry.IsCancelled() || IsCancelled() || IsPreempted() ||
               HasOutlastedDrain() || IsStalled() || HasExceededCpuLimit();
      }) {
  run_.query.context.SetProgressMonitor(this);
}

Status QueryWatch::CheckProgress(Phase phase) {
  is_checking_indexes_.store(phase == Phase::kCheckingIndexes, std::memory_order_relaxed);
  if (run_.entry.IsCancelled()) return {StatusCode::kCancelled, "an operator cancelled the query"};
  if (IsStalled()) return {StatusCode::kUnavailable, "the offloaded read has stalled"};
  if (runtime_.GetTime() < next_check_time_.load()) return {};
  if (IsPreempted()) {
    return {StatusCode::kCancelled,
            "an operator's change of the database has ended this transaction"};
  }
  if (HasOutlastedDrain()) {
    return {StatusCode::kUnavailable,
            "the node is shutting down, and its --drain-timeout has ended"};
  }
  if (IsCancelled()) {
    return run_.copy != nullptr ? run_.copy->MakeCancellationError()
                                : Status(StatusCode::kCancelled, "the client disconnected");
  }
  if (HasTimedOut()) return MakeQueryTimeoutError(run_.timeout);
  // An index check is the node's work, and a request that waits for its commit has done its own.
  if (phase == Phase::kCheckingIndexes) limit_start_cpu_time_ = GetThreadCpuTime();
  if (exceeded_limit_milliseconds_ != 0 || (phase == Phase::kStepping && HasExceededCpuLimit())) {
    return MakeError(StatusCode::kLimitExceeded,
                     "the request used more than the database's limit of {} ms of CPU time; add an "
                     "index, divide the work among requests, or ask an operator to raise "
                     "--max-query-time",
                     exceeded_limit_milliseconds_.load());
  }
  run_.meter.RecordProgress(runtime_.GetTime());
  if (phase == Phase::kWaiting) return {};
  run_.ticket.AcquireSlot();
  next_check_time_ = runtime_.GetTime() + kYieldInterval;
  return {};
}

bool QueryWatch::IsCancelled() const {
  // An index repair continues without its client, or else every retry would start it again.
  if (is_checking_indexes_) return false;
  return run_.copy != nullptr ? run_.copy->IsCancelled()
                              : run_.query.context.is_client_disconnected();
}

bool QueryWatch::IsPreempted() {
  if (run_.ownership.IsPreempted() && run_.session.HoldsWriterLock()) was_preempted_ = true;
  return was_preempted_;
}

bool QueryWatch::HasExceededCpuLimit() {
  if (exceeded_limit_milliseconds_ != 0) return true;
  if (is_checking_indexes_ || run_.query.consume_row) return false;
  // A cold query has no manifest at its start, so each check reads the limit.
  const ManifestPointer latest = run_.tracker.GetLatest();
  const uint32_t limit = latest ? latest->manifest.settings().max_query_milliseconds() : 0;
  if (limit == 0 || GetCpuTimeOfThread(thread_) - limit_start_cpu_time_.load() <=
                        std::chrono::milliseconds(limit)) {
    return false;
  }
  exceeded_limit_milliseconds_ = limit;
  return true;
}

bool QueryWatch::IsStalled() {
  if (run_.query.is_offloaded &&
      runtime_.GetTime() > next_check_time_.load() + kMaxOffloadedReadStall) {
    was_stalled_ = true;
  }
  return was_stalled_;
}

}  // namespace coldpage
