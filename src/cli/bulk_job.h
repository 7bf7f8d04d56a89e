#pragma once

#include <CLI/CLI.hpp>
#include <atomic>
#include <functional>
#include <span>
#include <string>

#include "db/lifecycle/lifecycle.h"
#include "server/migration/migration_runner.h"

namespace coldpage {

struct BulkOptions {
  size_t job_count = 8;
  double max_items_per_second = 100;
  NameShard shard;  // The caller of RunBulkJob applies it, after ResolveShard.
};

// Adds --jobs.
CLI::Option* AddJobsOption(CLI::App& command, size_t& job_count);
// Adds --jobs and --rate.
void AddBulkOptions(CLI::App& command, BulkOptions& options);
// Adds --shard.
CLI::Option* AddShardOption(CLI::App& command, NameShard& shard);

// The exit code of a command on many databases is that of its most severe failure.
int GetFailureSeverity(StatusCode code);

struct BulkLabels {
  std::string_view action;   // Such as "import".
  std::string_view skipped;  // Why items are skipped, such as "already exist".
  // Optional. The size of the items that are done, which `run_item` increases.
  const std::atomic<uint64_t>* byte_count = nullptr;
  std::string remedy = "run the command again to resume";  // Of failed items.
};

// Calls `run_item` for each name, in parallel and at a limited rate. It prints each failure and
// continues, prints its progress and a summary, and returns an error if any item failed.
Status RunBulkJob(std::span<const std::string> names, const BulkOptions& options,
                  const BulkLabels& labels,
                  const std::function<Result<ItemOutcome>(const std::string&)>& run_item);

}  // namespace coldpage
