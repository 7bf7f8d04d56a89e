#include "server/jobs/job_scheduler.h"

#include "server/jobs/job_run.h"
#include "util/log.h"

namespace coldpage {

JobScheduler::~JobScheduler() {
  is_stopping_ = true;
  coordinators_.WaitForTasks();
}

void JobScheduler::StartDueJobs() {
  // No database can have that name.
  if (!engine_.GetStoreFeatures().fences_old_releases ||
      !membership_.IsPlacedLocally(JobWorker::kTenant)) {
    return;
  }
  const Result<std::vector<JobRecord>> records =
      JobStore(engine_).RefreshActiveJobs(last_activation_);
  if (!records.ok()) {
    GetLogger().warn("cannot read the jobs: {}", records.status().ToString());
    return;
  }
  const TimePoint now = GetSystemRuntime().GetTime();
  const auto earlier_observations = std::exchange(observations_, {});
  for (const JobRecord& record : *records) {
    const auto earlier = earlier_observations.find(record.id);
    const bool is_unchanged = earlier != earlier_observations.end() &&
                              earlier->second.update_count == record.update_count;
    const TimePoint update_time = is_unchanged ? earlier->second.time : now;
    if (record.coordinator_id == 0 || now >= update_time + kJobCoordinatorTimeout) {
      StartCoordinator(record);
    } else {
      observations_[record.id] = {record.update_count, update_time};
    }
  }
}

void JobScheduler::StartCoordinator(const JobRecord& record) {
  JobRunOptions options{.node_id = membership_.GetLocalMember().node_id,
                        .node_count = std::max<size_t>(membership_.GetActiveMembers().size(), 1),
                        .run_item = std::bind_front(&JobWorker::DispatchItem, &worker_, record.id),
                        .should_resign = [this] { return is_stopping_ || !is_serving_(); }};
  coordinators_.Spawn([this, record, options = std::move(options)] {
    if (const Status status = CoordinateJob(engine_, record, options); !status.ok()) {
      GetLogger().warn("cannot coordinate job {}: {}", FormatRunId(record.id), status.ToString());
    }
  });
}

}  // namespace coldpage
