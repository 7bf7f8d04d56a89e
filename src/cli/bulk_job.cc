#include "cli/bulk_job.h"

#include "cli/terminal.h"

namespace coldpage {
namespace {

constexpr size_t kMaxJobCount = 1024;

// Spaces calls evenly, and does not catch up after a slow period. Thread-safe.
class RateLimiter {
 public:
  explicit RateLimiter(double calls_per_second)
      : interval_(std::chrono::duration_cast<Duration>(
            std::chrono::duration<double>(1 / calls_per_second))) {}

  void WaitForTurn() {
    Runtime& runtime = GetSystemRuntime();
    MutexLock lock(mutex_);
    const TimePoint now = runtime.GetTime();
    const TimePoint start_time = std::max(now, next_time_);
    next_time_ = start_time + interval_;
    lock.unlock();
    runtime.SleepFor(start_time - now);
  }

 private:
  const Duration interval_;
  Mutex mutex_;
  TimePoint next_time_ GUARDED_BY(mutex_);
};

}  // namespace

void AddBulkOptions(CLI::App& command, BulkOptions& options) {
  command.add_option("--jobs", options.job_count, "Databases that are processed at the same time")
      ->check(CLI::Range(size_t{1}, kMaxJobCount))
      ->capture_default_str();
  command.add_option("--rate", options.max_items_per_second, "Databases started a second, at most")
      ->check(CLI::Range(0.001, 1e6))
      ->capture_default_str();
}

Status RunBulkJob(std::span<const std::string> names, const BulkOptions& options,
                  const BulkLabels& labels,
                  const std::function<Result<ItemOutcome>(const std::string&)>& run_item) {
  RateLimiter rate_limiter(options.max_items_per_second);
  ProgressBar progress(std::string(labels.action), ProgressBar::Unit::kItems);
  Mutex mutex;
  size_t done_count = 0;
  size_t skipped_count = 0;
  size_t failed_count = 0;
  StatusCode error_code = StatusCode::kOk;
  const auto run_and_count = [&](size_t index) {
    rate_limiter.WaitForTurn();
    const Result<ItemOutcome> outcome = run_item(names[index]);
    const MutexLock lock(mutex);
    if (outcome.ok()) {
      ++(*outcome == ItemOutcome::kDone ? done_count : skipped_count);
    } else {
      ++failed_count;
      // No later failure may hide that a commit can be saved.
      if (error_code != StatusCode::kCommitUnknown) error_code = outcome.status().code();
      progress.Erase();
      fmt::print(stderr, "coldpage: {}: {}\n", names[index], outcome.status().ToString());
    }
    progress.Update(done_count + skipped_count + failed_count, names.size());
    return Status();
  };
  RETURN_IF_ERROR(
      RunInParallel(GetSystemRuntime(), names.size(), options.job_count, run_and_count));
  progress.Erase();
  fmt::print(stderr, "{}: {} done, {} skipped ({}), {} failed\n", labels.action, done_count,
             skipped_count, labels.skipped, failed_count);
  if (failed_count == 0) return {};
  return MakeError(error_code, "{} of {} databases failed; run the command again to resume",
                   failed_count, names.size());
}

}  // namespace coldpage
