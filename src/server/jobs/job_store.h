#pragma once

// The objects below jobs/, which hold all state of the jobs that nodes execute, and no tenant's
// row. Every function blocks. See docs/guides/jobs.md.
//
// Invariants:
//  1. A record changes only by a conditional write, and its progress only by its coordinator.
//  2. Each name before `next_offset` is counted, or is in `pending_names` or `failures`.
//  3. The write of a record is the only commit point of a creation or a command.
//  4. A job is added to the active set before it is set to running, and again afterwards. It is
//     removed by a conditional write on a set that was read before its record, and a job that can
//     still be set to running stays for kJobActivationTimeout. So a running job never drops out.

#include <nlohmann/json_fwd.hpp>

#include "server/jobs/job_spec.h"

namespace coldpage {

// Only a paused or failed job can be resumed.
enum class JobState { kRunning, kPaused, kFailed, kCancelled, kDone };

struct JobFailure {
  std::string database_name;
  std::string error;  // "CODE: message".
};

struct JobProgress {
  bool is_listed = false;
  uint64_t total_count = 0;
  uint64_t next_offset = 0;  // In the job's names.
  uint64_t done_count = 0;
  uint64_t skipped_count = 0;
  std::vector<std::string> pending_names;  // Started, with no outcome yet.
  std::vector<JobFailure> failures;
};

struct JobRecord {
  uint64_t id = 0;
  std::string kind_name;
  JobState state = JobState::kRunning;
  uint64_t max_failure_count = 0;
  bool retries_failures = false;  // Set by a resume, and applied by the next coordinator.
  uint64_t coordinator_id = 0;    // Random. Zero while no database of the job is in progress.
  std::string coordinator_node_id;
  uint64_t update_count = 0;
  uint64_t update_time = 0;  // In Unix milliseconds.
  std::string error;         // Of the job as a whole.
  JobProgress progress;
};

// A stored record has the CBOR of this JSON as its payload. Both are declared for the fuzzer.
nlohmann::json ConvertRecordToJson(const JobRecord& record);
Result<JobRecord> DecodeJobRecord(std::string_view payload);

// A `restore --all` that a command executes itself.
struct RestoreRun {
  JobSpec spec;
  std::vector<std::string> names;
};

// Stored for a pending name while its job is stopped. The next coordinator takes the name back.
inline constexpr std::string_view kInterruptedItemError =
    "COMMIT_OUTCOME_UNKNOWN: the job stopped before this database had an outcome, so its write can "
    "be saved, even later";

bool CanJobWrite(const JobRecord& record);
// Returns whether each pending name can have a saved write, because the job's last coordinator
// has left it running.
bool AwaitsSuccessor(const JobRecord& record);

enum class JobCommand { kPause, kResume, kCancel };

std::optional<JobCommand> ParseJobCommand(std::string_view name);
// A job that must stop, and still has a coordinator, is "pausing" or "cancelling".
std::string_view DescribeJobState(const JobRecord& record);
// The form of the admin API.
nlohmann::ordered_json DescribeJob(const JobRecord& record, bool lists_failures);

// Returns an error if the store allows nodes of release 0.3.0, which run no jobs.
Status CheckNodesRunJobs(Engine& engine);

// Exceeds the time between the two writes that start or resume a job.
inline constexpr Duration kJobActivationTimeout = std::chrono::minutes(5);

// When a process first read the last addition to the active set.
struct JobActivation {
  uint64_t nonce = 0;
  TimePoint time;
};

class JobStore {
 public:
  // Returns whether it has changed the record. It can be called repeatedly.
  using RecordEdit = std::function<Result<bool>(JobRecord&)>;

  explicit JobStore(Engine& engine) : engine_(engine) {}

  // Both return kCommitUnknown if the write of the record fails, and save nothing after any other
  // error. The first also deletes the oldest jobs that have stopped, beyond the newest 100.
  Result<JobRecord> CreateJob(const JobSpec& spec);
  Result<JobRecord> ControlJob(uint64_t id, JobCommand command,
                               std::optional<uint64_t> max_failure_count = {});
  Result<std::vector<JobRecord>> ListJobs();  // Oldest first.
  Result<JobRecord> ReadJob(uint64_t id);
  Result<JobRecord> UpdateJob(uint64_t id, const RecordEdit& edit);
  Result<JobSpec> ReadSpec(uint64_t id);

  // Returns the job's names, each followed by LF. The first call lists and stores them.
  Result<std::string> LoadNames(uint64_t id, const JobSpec& spec);
  // Returns the jobs that need a coordinator, and removes the others from the active set. It takes
  // one request if there is none.
  Result<std::vector<JobRecord>> RefreshActiveJobs(JobActivation& last_activation);

  // Returns the run's id. Also deletes the runs that are older than 90 days.
  Result<uint64_t> CreateRestoreRun(const RestoreRun& run);
  Result<RestoreRun> ReadRestoreRun(uint64_t id);
  // Returns kNotFound unless `id` is that of a stored run or a stored restore job.
  Status CheckRestoreRunExists(uint64_t id);

 private:
  Result<std::vector<uint64_t>> ListIds(std::string_view prefix);
  Status DeleteOldRestoreRuns(uint64_t newest_id);
  Status ActivateJob(uint64_t id);
  void ReactivateJob(uint64_t id);  // Logs a failure.
  Status DeleteOldJobs();

  Engine& engine_;
};

}  // namespace coldpage
