#include "server/query/moved_stream_tracker.h"

#include "server/api/baton_scanner.h"

namespace coldpage {

void MovedStreamTracker::RecordQueryEnd(const PipelineRequest& query,
                                        const Result<HttpResponse>& response) {
  if (!engine_.GetContext().is_draining) return;
  const std::optional<std::string>& baton = query.pipeline.baton;
  const bool has_moved =
      (query.is_detached_stream || !query.can_leave_queue) && !query.has_local_stream;
  const MutexLock lock(mutex_);
  if (!has_moved && !rerouted_reply_time_) return;
  // A stateless baton identifies no stream, so any later transaction can be that of a moved one.
  std::string next_baton =
      response.ok() && !query.has_local_stream ? FindHeldBaton(response->body) : "";
  const bool is_open = IsTransactionBaton(next_baton);
  if (has_moved || baton || is_open) rerouted_reply_time_ = GetSystemRuntime().GetTime();
  if (baton) moved_transaction_batons_.erase(*baton);
  if (is_open) moved_transaction_batons_.insert(std::move(next_baton));
}

std::optional<TimePoint> MovedStreamTracker::GetReroutedReplyTime() const {
  const MutexLock lock(mutex_);
  if (!rerouted_reply_time_ || moved_transaction_batons_.empty()) return rerouted_reply_time_;
  return *rerouted_reply_time_ + transaction_idle_timeout_;
}

}  // namespace coldpage
