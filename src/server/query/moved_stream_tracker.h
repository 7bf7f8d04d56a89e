#pragma once

#include <set>

#include "db/engine/engine.h"
#include "server/query/pipeline_request.h"

namespace coldpage {

// Tells a draining node for how long the clients of streams that have moved to other nodes still
// need its port. Thread-safe.
class MovedStreamTracker {
 public:
  MovedStreamTracker(Engine& engine, Duration transaction_idle_timeout)
      : engine_(engine), transaction_idle_timeout_(transaction_idle_timeout) {}

  // Call it when a query of this node's own client ends, wherever it ran.
  void RecordQueryEnd(const PipelineRequest& query, const Result<HttpResponse>& response);
  // If a stream has moved during the drain, returns when the last reply for such a stream counts as
  // delivered: at the end of its query, or after the idle timeout while a transaction can be open.
  std::optional<TimePoint> GetReroutedReplyTime() const;

 private:
  Engine& engine_;
  const Duration transaction_idle_timeout_;
  mutable Mutex mutex_;
  std::optional<TimePoint> rerouted_reply_time_ GUARDED_BY(mutex_);
  // The last baton of each transaction that was forwarded since the first move, and can be open.
  std::set<std::string> moved_transaction_batons_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
