// Runs seeded schedules in worker processes. A violation or a crash ends only its worker, so this
// process can name the seed and replay it with a trace.

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <cstring>
#include <nlohmann/json.hpp>

#include "tests/simulator/schedule.h"
#include "tests/simulator/sql/log_table.h"
#include "tests/support/test_files.h"
#include "util/linked_sqlite.h"

namespace coldpage::simulator {
namespace {

constexpr size_t kMaxJobCount = 256;
// One seed in this many runs twice, and must give the same hash.
constexpr uint64_t kReplayInterval = 50;
// Ends a schedule that loops without an event.
constexpr unsigned kScheduleTimeoutSeconds = 120;

struct Options {
  WorkloadKind workload = WorkloadKind::kPages;
  uint64_t first_seed = 1;
  uint64_t schedule_count = 1;
  size_t job_count = 1;
  bool is_tracing = false;
};

// In memory that all workers share.
struct Progress {
  std::atomic<uint64_t> started_count;
  std::atomic<uint64_t> hash_sum;
  std::atomic<bool> has_failed;
  std::array<uint64_t, kMaxJobCount> running_seeds;
};

class Runner {
 public:
  explicit Runner(const Options& options) : options_(options) {
    COLDPAGE_CHECK(progress_ != MAP_FAILED);
    WriteImportFile(options.workload, import_path_);
    // The directories of a worker that fails are then removed with this one.
    setenv("TMPDIR", directory_.GetPath().c_str(), 1);
  }

  int Run() {
    const std::optional<uint64_t> failed_seed = RunWorkers();
    if (!failed_seed) {
      PrintSummary();
      return EXIT_SUCCESS;
    }
    if (!options_.is_tracing) {
      StartChild([&] {
        Counters counters;
        alarm(kScheduleTimeoutSeconds);
        RunSchedule(*failed_seed, options_.workload, true, import_path_, counters);
      });
      wait(nullptr);
    }
    fmt::print("FAILED; to repeat: coldpage-simulator{} --seed {} --trace\n",
               options_.workload == WorkloadKind::kSql ? " --sql" : "", *failed_seed);
    return EXIT_FAILURE;
  }

 private:
  static pid_t StartChild(const Task& task) {
    std::fflush(stdout);
    const pid_t child = fork();
    COLDPAGE_CHECK(child >= 0);
    if (child > 0) return child;
    task();
    std::fflush(stdout);
    std::_Exit(EXIT_SUCCESS);
  }

  // Returns the lowest seed that fails. It does not depend on the number of jobs.
  std::optional<uint64_t> RunWorkers() {
    std::map<pid_t, size_t> job_indexes;
    for (size_t index = 0; index < options_.job_count; ++index) {
      job_indexes[StartChild([&] { RunWorker(index); })] = index;
    }
    std::optional<uint64_t> failed_seed;
    int status = 0;
    for (pid_t child = wait(&status); child > 0; child = wait(&status)) {
      if (status == 0) continue;
      progress_->has_failed = true;
      const uint64_t seed = progress_->running_seeds[job_indexes.at(child)];
      failed_seed = std::min(seed, failed_seed.value_or(seed));
      if (WIFSIGNALED(status)) {
        fmt::print("seed {} ends with the signal \"{}\"\n", seed, strsignal(WTERMSIG(status)));
      }
    }
    return failed_seed;
  }

  void RunWorker(size_t job_index) {
    Counters counters;
    Counters replay_counters;
    while (!progress_->has_failed) {
      const uint64_t index = progress_->started_count++;
      if (index >= options_.schedule_count) break;
      const uint64_t seed = progress_->running_seeds[job_index] = options_.first_seed + index;
      alarm(kScheduleTimeoutSeconds);
      const uint64_t hash =
          RunSchedule(seed, options_.workload, options_.is_tracing, import_path_, counters);
      progress_->hash_sum += hash;
      if ((options_.is_tracing || seed % kReplayInterval == 0) &&
          RunSchedule(seed, options_.workload, false, import_path_, replay_counters) != hash) {
        Recorder(seed, false, counters).ReportViolation("determinism", "a second run differs");
      }
    }
    WriteTestFile(GetCountersPath(job_index), nlohmann::json(counters).dump());
  }

  void PrintSummary() const {
    Counters counters;
    for (size_t index = 0; index < options_.job_count; ++index) {
      const auto job_counters = nlohmann::json::parse(ReadTestFile(GetCountersPath(index)));
      for (const auto& entry : job_counters.items()) {
        counters[entry.key()] += entry.value().get<uint64_t>();
      }
    }
    for (const auto& [name, count] : counters) fmt::print("{:>12}  {}\n", count, name);
    fmt::print("{} schedules from seed {} passed, hash {:016x}\n", options_.schedule_count,
               options_.first_seed, progress_->hash_sum.load());
  }

  std::string GetCountersPath(size_t job_index) const {
    return directory_.GetPath(fmt::format("counters-{}.json", job_index));
  }

  const Options options_;
  const TemporaryDirectory directory_;
  const std::string import_path_ = directory_.GetPath("import.db");
  Progress* const progress_ = static_cast<Progress*>(
      mmap(nullptr, sizeof(Progress), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
};

int RunProgram(int argc, char** argv) {
  Options options;
  CLI::App app("Checks the commit, lease and cleanup protocol on seeded schedules with faults.");
  app.option_defaults()->always_capture_default();
  app.add_flag_callback(
      "--sql", [&] { options.workload = WorkloadKind::kSql; },
      "Send Hrana requests to nodes, instead of synthetic pages to engines");
  app.add_option("--seed", options.first_seed, "Seed of the first schedule");
  app.add_option("--count", options.schedule_count, "Number of schedules")
      ->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.job_count, "Number of worker processes")
      ->check(CLI::Range(size_t{1}, kMaxJobCount));
  app.add_flag("--trace", options.is_tracing, "Print the events of every schedule");
  CLI11_PARSE(app, argc, argv);
  InitializeLinkedSqlite();
  RegisterAppendFunction();
  return Runner(options).Run();
}

}  // namespace
}  // namespace coldpage::simulator

int main(int argc, char** argv) {
  try {
    return coldpage::simulator::RunProgram(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "coldpage-simulator: %s\n", error.what());
    return EXIT_FAILURE;
  }
}
