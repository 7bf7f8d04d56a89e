#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "db/database.h"
#include "db/peer_client.h"
#include "fleet/fleet_state.h"
#include "pack/pack.h"

namespace coldpage {

// Lease objects are nodes/<node_id>.
inline constexpr std::string_view kLeasePrefix = "nodes/";

struct LeaseRecord {
  std::string node_id;
  std::string url;  // Empty for a program that holds a lease and serves no requests.
  uint64_t incarnation = 0;
  Duration duration{0};
  bool is_revoked = false;
};

Result<LeaseRecord> DecodeLeaseRecord(std::string_view bytes);

struct LeaseOptions {
  std::string node_id;
  std::string url;
  Duration duration = std::chrono::milliseconds(3500);
  Duration renewal_interval = std::chrono::seconds(1);
  std::shared_ptr<PeerClient> peer_client;  // Optional. Without it, no release is requested.
  // Returns whether reads may make this node take the database over. Default: always.
  std::function<bool(const std::string& database_name)> is_placement_node;
};

struct EngineOptions {
  Runtime* runtime = &GetSystemRuntime();
  std::shared_ptr<ObjectStore> store;
  CacheOptions cache;
  FetchSchedulerOptions fetch;
  PackLimits pack_limits;
  std::optional<LeaseOptions> lease;  // Without it, this process is an unleased writer.
  // Whether to load fleet-wide state at start-up and keep it current. Size classes are stored
  // either way.
  bool loads_fleet_state = false;
};

struct EngineStats {
  uint64_t open_database_count = 0;
  uint64_t cold_load_count = 0;
  uint64_t lease_read_count = 0;
  uint64_t validated_read_count = 0;
  uint64_t saved_commit_count = 0;
  uint64_t refused_commit_count = 0;
  uint64_t unknown_commit_count = 0;
  uint64_t takeover_count = 0;
  uint64_t flush_count = 0;
  uint64_t compaction_count = 0;
  uint64_t deleted_object_count = 0;
  bool has_valid_lease = false;
};

// One process's access to one store: its scheduler, caches, lease, open databases and background
// work. Thread-safe. Databases and snapshots must not outlive it.
class Engine {
 public:
  // With `options.lease`, blocks until the lease is held.
  static Result<std::unique_ptr<Engine>> Create(EngineOptions options);
  // Calls Shutdown.
  virtual ~Engine() = default;

  // Makes no request: a missing database is reported by BeginRead. Idle databases that have no
  // other reference are evicted.
  virtual Result<std::shared_ptr<Database>> OpenDatabase(const std::string& database_name) = 0;
  // Stops lease reads of the database, finishes its queued commits, and writes `owner = none`.
  virtual Status ReleaseDatabase(const std::string& database_name) = 0;
  // Starts to revoke the lease of a node that does not reply, so that a later takeover waits less.
  // Has no effect if the node still renews. Does not block.
  virtual void SuspectNode(const std::string& node_id) = 0;
  // Finishes due background work, then evicts every unreferenced database and clears the caches.
  // With `keeps_disk_cache`, only memory is cleared.
  virtual Status DropCaches(bool keeps_disk_cache) = 0;
  // Stops lease reads, finishes queued commits and due flushes, and revokes this node's lease.
  virtual Status Shutdown() = 0;

  virtual Runtime& GetRuntime() = 0;
  virtual FetchScheduler& GetScheduler() = 0;
  virtual SharedCache& GetCache() = 0;
  virtual FleetState& GetFleetState() = 0;
  virtual EngineStats GetStats() const = 0;
};

}  // namespace coldpage
