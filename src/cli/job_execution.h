#pragma once

// Runs a JobSpec in this process, or has the nodes run it.

#include "cli/bulk_job.h"
#include "server/jobs/job_operation.h"
#include "server/jobs/job_store.h"

namespace coldpage {

struct JobArguments {
  JobSpec spec;
  BulkOptions bulk;
  bool runs_on_nodes = false;
  bool is_detached = false;
};

// Adds --match, --jobs, --rate and --shard, and the options below. `all_option` is --all.
CLI::Option* AddJobOptions(CLI::App& command, CLI::Option* all_option, JobArguments& arguments);
// Adds --detach and --max-failures, and returns --on-nodes. Requires --jobs and --rate.
CLI::Option* AddNodeJobOptions(CLI::App& command, CLI::Option* all_option, JobArguments& arguments);

Status RunJobLocally(const MigrationContext& context, const JobArguments& arguments,
                     uint64_t run_id, const BulkLabels& labels);
// The second half of RunJobLocally, for `names` that are selected already.
Status RunOnDatabases(const MigrationContext& context, const JobOperation& operation,
                      std::span<const std::string> names, const BulkOptions& options,
                      const BulkLabels& labels);
// Creates the job, and prints its id. Unless detached, it then calls FollowJob.
Status RunJobOnNodes(Engine& engine, const JobArguments& arguments);
// A query is no stored job: this process sends each database to a node, and receives its rows.
Status RunQueryOnNodes(Engine& engine, const JobArguments& arguments, RowSink& rows);
// Prints the job's progress until it stops. Returns an error unless it is then done.
Status FollowJob(Engine& engine, uint64_t job_id);

// Waits until no database of the job is in progress, and it is not running.
Result<JobRecord> WaitForJobToStop(Engine& engine, uint64_t job_id, TimePoint deadline);
// Such as "3 done, 1 skipped, 0 failed, of 9".
std::string FormatJobCounts(const JobProgress& progress);

}  // namespace coldpage
