#pragma once

#include <map>

#include "server/jobs/job_store.h"
#include "server/jobs/job_worker.h"
#include "util/task_group.h"

namespace coldpage {

// Starts a coordinator for each job that has none. Only one node, which placement selects, looks
// for such jobs. Two that do so at once cost only requests.
class JobScheduler {
 public:
  static constexpr Duration kPollInterval = std::chrono::seconds(1);

  // `is_serving` must not block.
  JobScheduler(Engine& engine, Membership& membership, JobWorker& worker,
               std::function<bool()> is_serving)
      : engine_(engine),
        membership_(membership),
        worker_(worker),
        is_serving_(std::move(is_serving)) {}
  // Hands the jobs over. Blocks.
  ~JobScheduler();

  // Call it periodically, from one thread. Blocks.
  void StartDueJobs();

 private:
  struct Observation {
    uint64_t update_count = 0;
    TimePoint time;  // When that count was first read.
  };

  void StartCoordinator(const JobRecord& record);

  Engine& engine_;
  Membership& membership_;
  JobWorker& worker_;
  const std::function<bool()> is_serving_;
  std::map<uint64_t, Observation> observations_;  // By job id.
  JobActivation last_activation_;
  std::atomic<bool> is_stopping_ = false;
  TaskGroup coordinators_{GetSystemRuntime()};
};

}  // namespace coldpage
