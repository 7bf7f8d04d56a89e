#pragma once

#include "tests/simulator/store_connection.h"
#include "util/future.h"

namespace coldpage::simulator {

// The state that the extension keeps for one SQLite connection.
struct Connection {
  std::shared_ptr<Database> database;
  WriterContext session;
};

// One run of a program with an Engine, from its start to its exit or crash.
class Process {
 public:
  // Runs as an operation from the start of the engine. It must return after IsStopping is true.
  using Server = std::function<void(Process&)>;

  // Sets the runtime and store of `options`, and starts the engine in the background. `server` can
  // be null.
  Process(SimulationState& world, ProcessId id, EngineOptions options, const ProcessClock& clock,
          Server server);

  ProcessId GetId() const { return id_; }
  const EngineOptions& GetOptions() const { return options_; }
  ProcessRuntime& GetRuntime() { return runtime_; }
  StoreConnection& GetStore() { return *store_; }
  // For operations only.
  Engine& GetEngine() { return *engine_; }
  // Unleased connections that no operation uses, by database name.
  std::multimap<std::string, Connection>& GetIdleConnections() { return idle_connections_; }

  // Runs `operation` on a new fiber. Returns false if the engine has not started or has stopped.
  bool StartOperation(Task operation);
  // Calls Engine::Shutdown while operations still run, as after SIGTERM.
  void Stop();
  // Fibers cannot be unwound, so the process goes on without any effect: it sends no request, and
  // its results reach no client.
  void Crash();

  bool IsRunning() const { return engine_ != nullptr && !is_exiting_ && !is_crashed_; }
  bool IsStopping() const { return is_stopping_; }
  bool IsCrashed() const { return is_crashed_; }
  void WaitForExit() const { has_exited_.WaitForValue(); }

  void StartPeerPartition(Duration duration);
  bool CanReachPeers() const;

 private:
  void RunEngine();
  void PurgeUntilStopped();
  void CountEngineEvents() const;

  SimulationState& environment_;
  const ProcessId id_;
  ProcessRuntime runtime_;
  const std::shared_ptr<StoreConnection> store_;
  EngineOptions options_;
  const Server server_;
  std::unique_ptr<Engine> engine_;
  std::multimap<std::string, Connection> idle_connections_;
  size_t operation_count_ = 0;
  Duration peer_partition_end_time_{0};
  bool is_stopping_ = false;
  bool is_exiting_ = false;
  bool is_crashed_ = false;
  const Future<bool> stop_request_{runtime_};
  const Future<bool> has_exited_{environment_.runtime};
};

}  // namespace coldpage::simulator
