#pragma once

#include "server/jobs/job_store.h"

namespace coldpage {

struct JobRunOptions {
  std::string node_id;
  size_t node_count = 1;
  // Runs the job on one database, until `is_cancelled()`. Blocks.
  std::function<Result<ItemOutcome>(const std::string& database_name,
                                    const std::function<bool()>& is_cancelled)>
      run_item;
  std::function<bool()> should_resign;  // Another node then continues the job. Must not block.
};

// Another node can replace a coordinator whose record has not changed for this long.
inline constexpr Duration kJobCoordinatorTimeout = std::chrono::seconds(5);

// Becomes the job's coordinator, unless its record has changed since `observed`. Returns when the
// job has stopped, or has another coordinator. It stores its progress every second, so a successor
// repeats the items of about that time. Blocks.
Status CoordinateJob(Engine& engine, const JobRecord& observed, JobRunOptions options);

}  // namespace coldpage
