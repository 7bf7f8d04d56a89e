#pragma once

// Decides which active databases a node hands to other nodes, and which reads it lets them run.
// Uses no clock, lock or request. See journal/placement-by-load.md.
//
// Invariants:
//  1. Unless its sender is slow, a handover either lowers the higher utilization of the two nodes
//  by
//     a margin, or leaves its receiver far below the utilization at which a node hands databases
//     over. So under constant traffic no database returns.
//  2. The receiver decides again, with its current load and the databases that it has just
//  accepted.

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "cluster/node_load.h"

namespace coldpage {

// The simulator lowers these.
struct PlacementOptions {
  size_t cpu_count = 1;
  // An active database returns to its placement node once it has been misplaced for this long.
  Duration min_misplaced_time = std::chrono::seconds(10);
  // A node that is not slow keeps a database that it has received for at least this long.
  Duration min_residence_time = std::chrono::minutes(1);
  Duration min_offloaded_read_cost = std::chrono::milliseconds(2);
  // Another node must read the manifest first, so a shorter wait for a CPU is the better choice.
  Duration max_read_queue_time = std::chrono::milliseconds(100);
};

enum class HandoverReason { kPlacement, kOverload, kSlowNode };

std::string_view GetHandoverReasonName(HandoverReason reason);
std::optional<HandoverReason> ParseHandoverReason(std::string_view name);

struct Handover {
  std::string database_name;
  std::string successor_id;
  HandoverReason reason = HandoverReason::kPlacement;
  double used_cpu_count = 0;  // By the database's requests.
};

struct PeerLoad {
  std::string node_id;
  std::optional<NodeLoad> load;  // Nullopt for a node of an earlier release, or an outdated report.
};

// A database that this node owns, and that had a request in the last interval.
struct ActiveDatabase {
  std::string name;
  double used_cpu_count = 0;
  bool is_placed_locally = true;
};

// Not thread-safe.
class HandoverPlanner {
 public:
  static constexpr Duration kPlanInterval = std::chrono::seconds(1);
  // In one plan. It grows with the number of misplaced databases, up to the second limit.
  static constexpr size_t kMaxHandoverCount = 4;
  static constexpr size_t kMaxPlacementHandoverCount = 32;

  // Returns the best-ranked other members for a database, best first.
  using PeerRanking = std::function<std::vector<PeerLoad>(const std::string& database_name)>;

  explicit HandoverPlanner(const PlacementOptions& options) : options_(options) {}

  // Call it every kPlanInterval.
  void RecordInterval(TimePoint now, std::span<const ActiveDatabase> databases);
  std::vector<Handover> PlanHandovers(TimePoint now, const NodeLoad& local_load,
                                      const PeerRanking& rank_peers);
  // Doubles the time until the database's next handover.
  void RecordFailure(TimePoint now, const std::string& database_name);
  void RecordDeparture(const std::string& database_name) { databases_.erase(database_name); }

  // For the receiver of `handover`. If the result is true, the database counts as its load.
  bool AcceptHandover(const Handover& handover, const NodeLoad& sender_load, NodeLoad local_load);
  void RecordArrival(TimePoint now, const std::string& database_name);

 private:
  struct DatabaseState {
    double used_cpu_count = 0;  // A moving average.
    int interval_count = 0;
    TimePoint last_request_time;
    std::optional<TimePoint> misplaced_time;  // Since when another node is the placement node.
    TimePoint residence_end_time = TimePoint::min();
    TimePoint retry_time = TimePoint::min();
    Duration retry_delay{0};
  };

  double GetUtilization(double used_cpu_count) const {
    return used_cpu_count / static_cast<double>(options_.cpu_count);
  }
  std::optional<HandoverReason> FindReason(const DatabaseState& database, TimePoint now,
                                           const NodeLoad& local_load, bool is_overloaded) const;

  const PlacementOptions options_;
  std::map<std::string, DatabaseState> databases_;
  double accepted_utilization_ = 0;  // That the node's own load does not show yet.
  int overloaded_interval_count_ = 0;
};

// The reads of one database that are running on this node, or waiting for its CPUs.
struct ReadBacklog {
  size_t read_count = 0;
  Duration total_cost{0};
};

// Returns whether a node with `local_load` measures the cost of reads, and can offload them.
bool CanOffloadReads(const NodeLoad& local_load);
// Returns whether another node would finish a read that takes `cost` of CPU time sooner.
bool ShouldOffloadRead(const PlacementOptions& options, Duration cost, const ReadBacklog& backlog);
// Returns the id of one of the first `ranked_peers` that have idle CPUs.
std::optional<std::string> ChooseReadNode(std::span<const PeerLoad> ranked_peers, uint64_t random);

// Returns whether a node with `load` gets offloaded reads and declined wakes.
bool CanReceiveLoad(const NodeLoad& load);
// Returns the backlog above which a placement node declines a wake.
Duration GetMaxPlacementBacklog(Duration entry_backlog);
// Returns the backlog above which the entry node sends a declined wake again.
Duration GetMaxEntryBacklog(Duration placement_backlog);

}  // namespace coldpage
