#include "tests/simulator/final_checks.h"

#include "db/commit/feed_collector.h"
#include "db/engine/engine.h"
#include "db/lifecycle/lifecycle.h"
#include "tests/simulator/client.h"
#include "util/checksum.h"

namespace coldpage::simulator {
namespace {

constexpr int kMaxCleanupRunCount = 3;

void CommitWithRetries(SimulationState& world, Cluster& cluster, Process& process,
                       DatabaseModel& model) {
  const TimePoint deadline = world.runtime.GetTime() + kProgressTimeout;
  for (;;) {
    const Status status = RunInProcess(world, process, [&] {
      return Client(world, cluster, process, model)
          .RunOperation("final commit", &Client::CommitChanges);
    });
    if (status.ok()) return;
    if (status.code() == StatusCode::kNoSuchDatabase) {
      // The model accepts no create from a process whose last one has an unknown outcome.
      Process& tool = cluster.StartTool({.is_short_lived = true});
      std::ignore = RunInProcess(world, tool, [&] {
        return Client(world, cluster, tool, model).RunOperation("create", &Client::CreateDatabase);
      });
      tool.Stop();
    }
    if (world.runtime.GetTime() > deadline) {
      world.recorder.ReportViolation("progress", "p{} cannot commit to {}: {}", process.GetId(),
                                     model.GetName(), status.ToString());
    }
    world.runtime.SleepFor(kRetryDelay);
  }
}

Status CheckCleanup(SimulationState& world, Client& client, const DatabaseModel& model) {
  for (int run_count = 1;; ++run_count) {
    RETURN_IF_ERROR(client.CollectGarbage());
    const std::vector<std::string> keys = world.checker.ListUnreferencedKeys(model.GetName());
    if (keys.empty()) return {};
    if (run_count == kMaxCleanupRunCount) {
      world.recorder.ReportViolation("progress", "{} cleanups leave {}", run_count, keys.front());
    }
  }
}

// The restore window of `tool` has ended for every version.
Status CheckExpiry(SimulationState& world, Process& tool, const DatabaseModel& model) {
  if (world.checker.GetManifest(model.GetName()).owner().id() == kBackupOwnerId) return {};
  return ListVersions(tool.GetEngine(), model.GetName(), {}, [&](const VersionInfo& info) {
    if (!info.is_current && info.label.empty()) {
      world.recorder.ReportViolation("history", "expired version {} of {} is readable",
                                     info.version, model.GetName());
    }
    return Status();
  });
}

bool HasPreloadFile(Process& process, const std::string& database_name) {
  if (!process.IsRunning()) return false;
  const std::shared_ptr<PreloadStore> store = process.GetEngine().GetContext().preload_store;
  return store && store->GetFileBytes(ComputeChecksum(database_name)) > 0;
}

// Deletes the database if a node has preloaded it. Every node must then erase its file.
void CheckPreloadErasure(SimulationState& world, Cluster& cluster, DatabaseModel& model) {
  const auto is_preloaded = [&] {
    for (size_t index = 0; index < cluster.GetHostCount(); ++index) {
      if (HasPreloadFile(cluster.GetHostProcess(index), model.GetName())) return true;
    }
    return false;
  };
  if (!is_preloaded()) return;
  Process& tool = cluster.StartTool({.is_short_lived = true});
  const Status status = RunInProcess(world, tool, [&] {
    return Client(world, cluster, tool, model).RunOperation("delete", &Client::DeleteDatabase);
  });
  tool.Stop();
  if (!status.ok()) return;
  world.recorder.CountEvent("path: preloaded database deleted");
  const TimePoint deadline = world.runtime.GetTime() + kProgressTimeout;
  while (is_preloaded() &&
         world.checker.GetManifest(model.GetName()).state() == Manifest::DELETED) {
    if (world.runtime.GetTime() > deadline) {
      world.recorder.ReportViolation("progress", "deleted database {} stays preloaded",
                                     model.GetName());
    }
    world.runtime.SleepFor(kRetryDelay);
  }
}

// The processes have ended, half of them by a crash.
void CheckChangeFeed(SimulationState& world, Process& tool) {
  if (!world.checker.GetFeedChecker().HasUnreportedChange()) return;
  world.recorder.CountEvent("path: final collection of the change feed");
  world.runtime.SleepFor(55s);
  const Status status = RunInProcess(world, tool, [&]() -> Status {
    EngineContext& engine = tool.GetEngine().GetContext();
    for (const TimePoint deadline = world.runtime.GetTime() + 5s;;) {
      ASSIGN_OR_RETURN(StoredFeedHead stored, ReadFeedHead(engine));
      ASSIGN_OR_RETURN(const CollectedFeed feed, CollectChanges(engine, std::move(stored)));
      if (!feed.has_more || world.runtime.GetTime() >= deadline) return {};
    }
  });
  if (!status.ok() || world.checker.GetFeedChecker().HasUnreportedChange()) {
    world.recorder.ReportViolation("change feed", "a change is unreported a minute later: {}",
                                   status.ToString());
  }
}

}  // namespace

Status RunInProcess(SimulationState& world, Process& process, const std::function<Status()>& task) {
  const Future<Status> result(world.runtime);
  const TimePoint deadline = world.runtime.GetTime() + kProgressTimeout;
  while (!process.StartOperation([&] { result.SetValue(task()); }) &&
         world.runtime.GetTime() < deadline) {
    world.runtime.SleepFor(kRetryDelay);
  }
  if (!result.WaitUntil(deadline)) {
    world.recorder.ReportViolation("progress", "p{} does not finish an operation", process.GetId());
  }
  return result.WaitForValue();
}

void ReplaceFailedProcesses(SimulationState& world, Cluster& cluster) {
  for (Process& process : cluster.GetProcesses()) {
    const bool is_duplicate = !cluster.FindHost(process.GetId()) && !process.IsStopping();
    if (is_duplicate || !world.config.has_bounded_drift) process.Crash();
  }
  for (size_t index = 0; index < cluster.GetHostCount(); ++index) {
    if (cluster.GetHostProcess(index).IsStopping()) cluster.StartHostProcess(index);
  }
}

void CheckProgress(SimulationState& world, Cluster& cluster) {
  ReplaceFailedProcesses(world, cluster);
  const size_t first_index = world.random.DrawIndex(cluster.GetHostCount());
  for (DatabaseModel& model : world.databases) {
    if (world.config.has_disk_caches && world.random.DrawChance(0.3)) {
      CheckPreloadErasure(world, cluster, model);
    }
    for (const size_t index : {first_index, (first_index + 1) % cluster.GetHostCount()}) {
      CommitWithRetries(world, cluster, cluster.GetHostProcess(index), model);
    }
  }
}

void StopProcesses(SimulationState& world, Cluster& cluster) {
  for (Process& process : cluster.GetProcesses()) {
    if (world.random.DrawChance(0.5)) process.Crash();
    process.Stop();
  }
  for (const Process& process : cluster.GetProcesses()) process.WaitForExit();
  world.runtime.SleepFor(world.last_write_time - world.scheduler.GetTime() + 1s);
}

void CheckStoredDatabases(SimulationState& world, Cluster& cluster) {
  const bool is_thorough = world.random.DrawChance(0.2);
  Process& tool = cluster.StartTool(
      {.retention = {.restore_window = 0s, .reader_grace_period = 0s}, .is_short_lived = true});
  CheckChangeFeed(world, tool);
  // Retention has then ended even for the writers whose wall clocks were ahead.
  world.runtime.StepWallClock(1000h);
  tool.GetRuntime().StepWallClock(1000h);
  // Its window still includes every version that the manifest has.
  Process& history_reader =
      cluster.StartTool({.retention = {.restore_window = 100'000h}, .is_short_lived = true});
  world.checker.SetReaderGracePeriod(std::nullopt);
  for (DatabaseModel& model : world.databases) {
    // An operation that outlasted the progress check can have deleted it.
    if (world.checker.GetManifest(model.GetName()).state() != Manifest::LIVE) continue;
    const Status history_status = RunInProcess(world, history_reader, [&] {
      return Client(world, cluster, history_reader, model).CheckHistory();
    });
    const Status status = RunInProcess(world, tool, [&]() -> Status {
      RETURN_IF_ERROR(Status(history_status));
      Client client(world, cluster, tool, model);
      RETURN_IF_ERROR(client.ReadCurrentVersion());
      RETURN_IF_ERROR(CheckExpiry(world, tool, model));
      if (!is_thorough) return {};
      world.recorder.CountEvent("path: final verification and cleanup");
      RETURN_IF_ERROR(client.VerifyDatabase());
      return CheckCleanup(world, client, model);
    });
    if (!status.ok()) {
      world.recorder.ReportViolation("progress", "the final check of {} fails with {}",
                                     model.GetName(), status.ToString());
    }
  }
  history_reader.Stop();
  tool.Stop();
}

}  // namespace coldpage::simulator
