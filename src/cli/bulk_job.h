#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <span>
#include <string>

#include "util/status.h"

namespace coldpage {

struct BulkOptions {
  size_t job_count = 8;
  double max_items_per_second = 100;
};

// Adds --jobs and --rate.
void AddBulkOptions(CLI::App& command, BulkOptions& options);

enum class ItemOutcome { kDone, kSkipped };

struct BulkLabels {
  std::string_view action;   // Such as "import".
  std::string_view skipped;  // Why items are skipped, such as "already exist".
};

// Calls `run_item` for each name, in parallel and at a limited rate. It prints each failure and
// continues, prints a summary, and returns an error if any item failed.
Status RunBulkJob(std::span<const std::string> names, const BulkOptions& options,
                  const BulkLabels& labels,
                  const std::function<Result<ItemOutcome>(const std::string&)>& run_item);

}  // namespace coldpage
