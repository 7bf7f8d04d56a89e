#include "tests/simulator/process.h"

namespace coldpage::simulator {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kPurgeInterval = 2s;

}  // namespace

Process::Process(SimulationState& world, ProcessId id, EngineOptions options,
                 const ProcessClock& clock, Server server)
    : environment_(world),
      id_(id),
      runtime_(world.scheduler, world.random, clock),
      store_(std::make_shared<StoreConnection>(world, id, runtime_)),
      options_(std::move(options)),
      server_(std::move(server)) {
  options_.runtime = &runtime_;
  options_.store = store_;
  runtime_.EnableSchedulingFaults();
  runtime_.Spawn([this] {
    RunEngine();
    environment_.recorder.LogEvent("p{} has exited", id_);
    has_exited_.SetValue(true);
  });
}

void Process::RunEngine() {
  while (engine_ == nullptr) {
    if (is_stopping_) return;
    Result<std::unique_ptr<Engine>> engine = Engine::Create(options_);
    environment_.recorder.LogEvent("p{} creates its engine: {}", id_, engine.status().ToString());
    if (engine.ok()) {
      engine_ = *std::move(engine);
    } else {
      runtime_.SleepFor(kPollInterval);
    }
  }
  if (engine_->GetPreloader() != nullptr) StartOperation([this] { PurgeUntilStopped(); });
  if (server_) StartOperation([this] { server_(*this); });
  stop_request_.WaitForValue();
  const Status status = engine_->Shutdown();
  if (!is_crashed_) environment_.recorder.LogEvent("p{} has shut down: {}", id_, status.ToString());
  is_exiting_ = true;
  while (operation_count_ > 0) runtime_.SleepFor(kPollInterval);
  idle_connections_.clear();
  CountEngineEvents();
  engine_.reset();
}

void Process::PurgeUntilStopped() {
  while (!is_stopping_) {
    std::ignore = engine_->PurgeDeletedDatabases([](const std::string&) {});
    runtime_.SleepFor(kPurgeInterval);
  }
}

void Process::CountEngineEvents() const {
  const EngineStats stats = engine_->GetStats();
  Recorder& recorder = environment_.recorder;
  recorder.CountEvent("path: cold load", stats.cold_load_count);
  recorder.CountEvent("path: preloaded wake", stats.preloaded_wake_count);
  recorder.CountEvent("path: stale preload", stats.stale_preload_count);
  recorder.CountEvent("path: validated read", stats.validated_read_count);
  const bool is_embedded = options_.lease && options_.lease->url.empty();
  recorder.CountEvent(is_embedded ? "path: lease read, embedded" : "path: lease read, node",
                      stats.lease_read_count);
  recorder.CountEvent("path: takeover", stats.takeover_count);
  recorder.CountEvent("path: flush", stats.flush_count);
  recorder.CountEvent("path: compaction", stats.compaction_count);
  recorder.CountEvent("path: deleted object", stats.deleted_object_count);
  recorder.CountEvent("path: disk cache hit", engine_->GetCache().GetStats().disk_hit_count);
}

bool Process::StartOperation(Task operation) {
  if (!IsRunning()) return false;
  ++operation_count_;
  runtime_.Spawn([this, operation = std::move(operation)]() mutable {
    operation();
    operation = nullptr;
    --operation_count_;
  });
  return true;
}

void Process::Stop() {
  is_stopping_ = true;
  stop_request_.SetValue(true);
}

void Process::Crash() {
  is_crashed_ = true;
  store_->Disconnect();
  Stop();
}

void Process::StartPeerPartition(Duration duration) {
  peer_partition_end_time_ = environment_.scheduler.GetTime() + duration;
}

bool Process::CanReachPeers() const {
  return !is_crashed_ && (!(environment_.has_faults || environment_.has_isolated_fault) ||
                          environment_.scheduler.GetTime() >= peer_partition_end_time_);
}

}  // namespace coldpage::simulator
