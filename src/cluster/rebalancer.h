#pragma once

// Moves load between this node and others: active databases, expensive reads, and wakes. See
// docs/internals/protocol.md.
//
// Invariants:
//  1. A handover is a requested release, and then a takeover of that manifest. Either can fail or
//     be late, which costs only time.
//  2. The release starts only while the database has no running query that uses its ownership, and
//     no stream that cannot move. New such queries wait until the successor has taken over.

#include "cluster/database_traffic.h"
#include "cluster/router.h"

namespace coldpage {

struct RebalancerStats {
  uint64_t sent_count = 0;
  uint64_t received_count = 0;
  uint64_t abandoned_count = 0;
  uint64_t offloaded_read_count = 0;
  uint64_t accepted_wake_count = 0;
};

// Thread-safe.
class Rebalancer {
 public:
  // None of these may block.
  struct NodeState {
    std::function<bool()> is_serving;
    // Returns whether the database has an idle stream that cannot move, or other work that a
    // change of its owner would fail.
    std::function<bool(const std::string& database_name)> is_database_held;
  };

  Rebalancer(Engine& engine, PeerTransport& transport, Membership& membership, NodeState node,
             const PlacementOptions& options)
      : engine_(engine),
        transport_(transport),
        membership_(membership),
        node_(std::move(node)),
        options_(options),
        planner_(options) {}

  // Call it every HandoverPlanner::kPlanInterval, from one thread. Does not block, and plans
  // nothing while earlier handovers run.
  void StartDueHandovers();
  // Call it before the destructor.
  void WaitForHandovers() { handover_tasks_.WaitForTasks(); }
  // Handles a request below kHandoverPathPrefix. Blocks.
  HttpResponse HandleRequest(std::string_view path, const HttpHead& head);

  DatabaseTraffic& GetTraffic() { return traffic_; }
  // Returns whether OffloadRead can have a result. Takes no lock.
  bool MayOffloadReads() const { return may_offload_reads_; }
  // Returns the successful reply of another node to a read, or nullopt if this node should run it.
  // See DatabaseTraffic for `read_hash`. Blocks.
  std::optional<HttpResponse> OffloadRead(const RoutedRequest& request, uint64_t read_hash);
  bool AcceptsOffloadedReads() const { return AllowsRebalancing(); }
  // Returns whether this node offers to run the wakes that it forwards. Takes no lock.
  bool MayRunDeclinedWakes() const { return may_run_declined_wakes_; }
  // Returns false while this node does not serve, or its store has a fault.
  bool CanRunDeclinedWake() const;
  // Returns the backlog above which this node declines a read, or nullopt if another node would
  // need more store requests for it.
  std::optional<Duration> FindMaxWakeBacklog(const std::string& database_name,
                                             Duration entry_backlog) const;
  // Makes this node run the database's later reads, so that it wakes on only one other node.
  void RecordDeclinedWake(const std::string& database_name);
  void RecordAcceptedWake() { ++accepted_wake_count_; }
  RebalancerStats GetStats() const {
    return {sent_count_, received_count_, abandoned_count_, offloaded_read_count_,
            accepted_wake_count_};
  }

 private:
  // Returns false while this node, its store or its peers have a fault that further traffic would
  // worsen.
  bool AllowsRebalancing() const;
  std::vector<PeerLoad> RankPeerLoads(const std::string& database_name) const;
  std::vector<ActiveDatabase> ListActiveDatabases(Duration elapsed_time);
  void HandOverDatabase(const Handover& handover);
  Status WaitForCondition(Duration timeout, const std::function<bool()>& is_met) const;
  // Requires that the database is paused.
  Status TransferOwnership(const Member& successor, const Handover& handover, bool& has_moved);
  // Without `released_epoch`, asks the successor to accept the database, and to load it.
  Status SendRequest(const Member& successor, const Handover& handover,
                     std::optional<uint64_t> released_epoch);
  Status PrepareDatabase(const Handover& handover, const NodeLoad& sender_load);
  Status ReceiveDatabase(const std::string& database_name, uint64_t released_epoch);

  Engine& engine_;
  PeerTransport& transport_;
  Membership& membership_;
  const NodeState node_;
  const PlacementOptions options_;
  DatabaseTraffic traffic_{GetSystemRuntime()};
  Mutex mutex_;
  HandoverPlanner planner_ GUARDED_BY(mutex_);
  TimePoint interval_start_time_ = GetSystemRuntime().GetTime();  // Of StartDueHandovers.
  TaskGroup handover_tasks_{GetSystemRuntime()};
  std::atomic<size_t> running_handover_count_ = 0;
  std::atomic<bool> may_offload_reads_ = false;
  std::atomic<bool> may_run_declined_wakes_ = true;
  std::atomic<uint64_t> sent_count_ = 0;
  std::atomic<uint64_t> received_count_ = 0;
  std::atomic<uint64_t> abandoned_count_ = 0;
  std::atomic<uint64_t> offloaded_read_count_ = 0;
  std::atomic<uint64_t> accepted_wake_count_ = 0;
};

}  // namespace coldpage
