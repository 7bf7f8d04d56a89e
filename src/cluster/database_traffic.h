#pragma once

#include <map>
#include <unordered_map>

#include "cluster/placement_policy.h"
#include "util/mutex.h"
#include "util/status.h"

namespace coldpage {

// How a query depends on the ownership of its database.
enum class OwnershipUse {
  kNone,        // It reads, and leaves no stream that cannot move.
  kNewStream,   // It can write, or leave such a stream. Another node can run it instead.
  kHeldStream,  // It continues a stream of this node.
};

// The queries that run on this node, by database: their CPU time, and their pause during a
// handover. Thread-safe.
class DatabaseTraffic {
 private:
  struct Entry;

 public:
  struct QueryDescription {
    OwnershipUse ownership_use = OwnershipUse::kNone;
    // Of a read's database and statements, if its cost is measured.
    std::optional<uint64_t> read_hash;
  };

  // One running query. It must not outlive its DatabaseTraffic.
  class Registration {
   public:
    Registration(DatabaseTraffic& traffic, const QueryDescription& query)
        : traffic_(traffic), query_(query) {}
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration();

    // Call it once. With kNewStream, blocks while the database is paused, and returns kFenced if it
    // has then moved.
    Status BeginQuery(const std::string& database_name);
    void SetCpuTime(Duration cpu_time) { cpu_time_ = cpu_time; }

   private:
    DatabaseTraffic& traffic_;
    const QueryDescription query_;
    Entry* entry_ = nullptr;
    Duration expected_cost_{0};
    std::optional<Duration> cpu_time_;
  };

  explicit DatabaseTraffic(Runtime& runtime) : runtime_(runtime) {}

  // Calls ShouldOffloadRead with the cost of earlier reads with `read_hash`.
  bool IsReadBacklogged(const PlacementOptions& options, const std::string& database_name,
                        uint64_t read_hash) const;
  // Returns the CPU time of each database that has had a query since the last call.
  std::map<std::string, Duration> TakeCpuTimes();

  // Makes new queries with kNewStream wait until ResumeDatabase or `end_time`.
  void PauseDatabase(const std::string& database_name, TimePoint end_time);
  void ResumeDatabase(const std::string& database_name, bool has_moved);
  // Returns whether no running query uses the ownership, and `has_streams` is false. No query
  // starts or ends during that call.
  bool IsDrained(const std::string& database_name, const std::function<bool()>& has_streams) const;

 private:
  static constexpr size_t kReadCostCount = 4096;

  struct Entry {
    size_t query_count = 0;        // With those that wait for the pause.
    size_t owner_query_count = 0;  // Running, and not with OwnershipUse::kNone.
    ReadBacklog backlog;
    Duration cpu_time{0};
    bool has_new_query = false;
    std::optional<TimePoint> pause_end_time;
    uint64_t move_count = 0;
  };

  Runtime& runtime_;
  mutable Mutex mutex_;
  const std::unique_ptr<Condition> pause_ended_ = runtime_.CreateCondition();
  std::unordered_map<std::string, Entry> entries_ GUARDED_BY(mutex_);
  // The last CPU time by QueryDescription::read_hash. Collisions share an entry.
  std::vector<Duration> read_costs_ GUARDED_BY(mutex_) = std::vector<Duration>(kReadCostCount);
};

}  // namespace coldpage
