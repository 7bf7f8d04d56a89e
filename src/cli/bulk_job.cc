#include "cli/bulk_job.h"

#include <charconv>

#include "cli/terminal.h"
#include "server/api/api_error.h"

namespace coldpage {
namespace {

constexpr size_t kMaxJobCount = 1024;
constexpr Duration kProgressLineInterval = std::chrono::seconds(5);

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

int GetFailureSeverity(StatusCode code) {
  if (code == StatusCode::kCommitUnknown) return 3;
  if (code == StatusCode::kPartiallySaved) return 2;
  return code == StatusCode::kOk || IsRetryableByClient(code) ? 0 : 1;
}

CLI::Option* AddShardOption(CLI::App& command, NameShard& shard) {
  const auto parse_shard = [&shard](const std::string& text) {
    const char* const end = text.data() + text.size();
    uint64_t number = 0;
    const char* const separator = std::from_chars(text.data(), end, number).ptr;
    if (separator != end) std::from_chars(separator + 1, end, shard.count);
    if (number == 0 || number > shard.count || text != fmt::format("{}/{}", number, shard.count)) {
      throw CLI::ValidationError(
          "--shard", fmt::format("expected K/N with K from 1 to N, but got {:?}", text));
    }
    shard.index = number - 1;
  };
  return command
      .add_option_function<std::string>("--shard", parse_shard,
                                        "Process only part K, from 1 to N, of the databases")
      ->type_name("K/N");
}

CLI::Option* AddJobsOption(CLI::App& command, size_t& job_count) {
  return command.add_option("--jobs", job_count, "Databases that are processed at the same time")
      ->check(CLI::Range(size_t{1}, kMaxJobCount))
      ->capture_default_str();
}

void AddBulkOptions(CLI::App& command, BulkOptions& options) {
  AddJobsOption(command, options.job_count);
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
  Runtime& runtime = GetSystemRuntime();
  const TimePoint start_time = runtime.GetTime();
  TimePoint line_time = start_time;
  const auto format_throughput = [&](double seconds) {
    if (labels.byte_count == nullptr) return std::string();
    const uint64_t byte_count = *labels.byte_count;
    return fmt::format(", {} at {}/s", FormatByteCount(byte_count),
                       FormatByteCount(static_cast<uint64_t>(byte_count / seconds)));
  };
  const auto report_progress = [&](size_t finished_count) {
    progress.Update(finished_count, names.size());
    const TimePoint now = runtime.GetTime();
    if (now < line_time + kProgressLineInterval) return;
    line_time = now;
    const double seconds = ToSeconds(now - start_time);
    progress.Erase();
    PrintDiagnostic("{}: {} of {}{}, {} failed, {:.0f} s remaining\n", labels.action,
                    finished_count, names.size(), format_throughput(seconds), failed_count,
                    seconds / finished_count * (names.size() - finished_count));
  };
  const auto run_and_count = [&](size_t index) {
    rate_limiter.WaitForTurn();
    const Result<ItemOutcome> outcome = run_item(names[index]);
    const MutexLock lock(mutex);
    if (outcome.ok()) {
      ++(*outcome == ItemOutcome::kDone ? done_count : skipped_count);
    } else {
      ++failed_count;
      const StatusCode code = outcome.status().code();
      if (GetFailureSeverity(code) >= GetFailureSeverity(error_code)) error_code = code;
      progress.Erase();
      PrintDiagnostic("coldpage: {}: {}\n", names[index], outcome.status().ToString());
    }
    report_progress(done_count + skipped_count + failed_count);
    return Status();
  };
  RETURN_IF_ERROR(RunInParallel(runtime, names.size(), options.job_count, run_and_count));
  progress.Erase();
  PrintDiagnostic("{}: {} done, {} skipped ({}), {} failed{}\n", labels.action, done_count,
                  skipped_count, labels.skipped, failed_count,
                  format_throughput(ToSeconds(runtime.GetTime() - start_time)));
  if (failed_count == 0) return {};
  return MakeError(error_code, "{} of {} databases failed; {}", failed_count, names.size(),
                   labels.remedy);
}

}  // namespace coldpage
