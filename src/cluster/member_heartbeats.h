#pragma once

#include "fetch/fetch_scheduler.h"

namespace coldpage {

// The empty objects heartbeats/<node_id>, whose times tell which nodes ran recently. They are
// hints. Unlike leases they can be deleted, so a listing does not grow with the ids that were ever
// used. Not thread-safe.
class MemberHeartbeats {
 public:
  static constexpr Duration kInterval = std::chrono::seconds(90);

  explicit MemberHeartbeats(FetchScheduler& scheduler) : scheduler_(scheduler) {}

  // These block.
  Status WriteIfDue(const std::string& node_id, bool is_forced);
  // Also deletes a bounded number of old heartbeats.
  Result<std::vector<std::string>> ListRecentNodes(Duration timeout);

 private:
  FetchScheduler& scheduler_;
  TimePoint next_write_time_ = TimePoint::min();
};

}  // namespace coldpage
