#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "db/base/database.h"
#include "db/base/lease_record.h"
#include "db/base/peer_client.h"
#include "db/base/store_format.h"
#include "fleet/fleet_state.h"
#include "pack/pack.h"
#include "util/environment.h"

namespace coldpage {

class KeyStore;

class Owner;
struct EngineContext;

// Nullopt if the owner has ended, kFenced if requests can be sent to it, and else its lease.
using OwnerLocation = Future<Result<std::optional<LeaseRecord>>>;

struct LeaseOptions {
  std::string node_id;
  std::string url;
  Duration revocation_delay = std::chrono::milliseconds(500);  // At most kMaxRevocationDelay.
  // The holder stops serving if its polls, or a renewal, fail for this long.
  Duration duration = std::chrono::milliseconds(3500);
  Duration declared_duration = kMaxLeaseDuration;  // LeaseRecord::duration. Only tests lower it.
  // Returns whether this node takes the database over for reads, stores its learned hints and
  // collects its garbage. Must not block. Default: always.
  std::function<bool(const std::string& database_name)> is_placement_node;
  // Called before the manifest write of a takeover for reads, which an error cancels. The result is
  // destroyed after that write. Must not block. Optional.
  std::function<Result<std::shared_ptr<void>>(const std::string& database_name)>
      begin_read_takeover;
  // Finds out whether requests can be sent to another owner, and revokes it if it has failed. Must
  // not block. Without it, a write requests a release from every owner.
  std::function<OwnerLocation(EngineContext&, const Owner&)> locate_owner;
  // Returns the ids of the nodes that placement uses. Must not block. Needed for index preload.
  std::function<std::vector<std::string>()> list_member_ids;
};

struct RetentionOptions {
  // A version can be restored for this long after it was replaced.
  Duration restore_window = std::chrono::hours(7 * 24);
  // If false, a longer window that another writer applied to a database stays in effect, so that a
  // process with default settings expires no history that the nodes retain.
  bool can_shorten_restore_window = false;
  // A transaction can read its version for at least this long after it was replaced. Uploads that
  // stay unpublished for this long count as abandoned.
  Duration reader_grace_period = std::chrono::minutes(10);
  Duration cleanup_interval = std::chrono::minutes(5);  // Between searches for due cleanups.
  // False if these values are meant for the databases that a command names. Automatic cleanup then
  // omits the others.
  bool applies_to_all_databases = true;
};

// The simulator lowers these.
struct ProtocolLimits {
  Duration commit_timeout = std::chrono::seconds(20);  // After it, the outcome is kCommitUnknown.
  Duration write_attempt_timeout = std::chrono::seconds(2);
  Duration takeover_timeout = std::chrono::seconds(10);
  // How often a long import or fork without a lease publishes its takeover again.
  Duration takeover_renewal_interval = std::chrono::seconds(200);
  // How long a finished flush or compaction waits for a commit to carry it.
  Duration rewrite_publish_delay = std::chrono::seconds(1);
  Duration boot_hint_delay = std::chrono::seconds(3);  // Idle time before the hint is stored.
  Duration idle_timeout = std::chrono::minutes(15);    // Idle time before eviction.
  // From a complete record of the change feed to its deadline. It bounds the lag after a crash.
  Duration feed_record_lifetime = std::chrono::seconds(40);
  size_t max_open_database_count = 10'000;
  uint64_t max_open_database_bytes = kGiB;  // Manifests and views of open databases.
  int history_epoch_count = 32;
  int index_node_entry_count = 16;  // Archive entries that one index node replaces.
};

struct EngineOptions {
  Runtime* runtime = &GetSystemRuntime();
  std::shared_ptr<ObjectStore> store;
  // Unless `keys` is set, Engine::Create opens them with the master keys of this environment, if it
  // has any, and replaces `store` by their decrypted store.
  Environment key_environment = GetProcessVariable;
  std::shared_ptr<KeyStore> keys;
  CacheOptions cache;
  FetchSchedulerOptions fetch;
  PackLimits pack_limits;
  ProtocolLimits limits;
  RetentionOptions retention;
  std::optional<LeaseOptions> lease;  // Without it, this process is an unleased writer.
  // Without it, a database that a live node owns cannot be taken over.
  std::shared_ptr<PeerClient> peer_client;
  // True for a process that exits after its work, such as the CLI. Otherwise, without a lease,
  // reads on a node do not replace this writer for a minute after each of its commits.
  bool is_short_lived = false;
  // Optional. After a change that a short-lived process queues while this returns true, it renews
  // that minute until its next commit. Any thread can call it, and it must not block.
  std::function<bool()> expects_later_commit;
  size_t transfer_concurrency = 12;  // Tasks of one import, export or large commit.
  // The memory for which operations wait in a MemoryPool. Zero for no limit.
  uint64_t bulk_memory_bytes = 0;     // Imports, exports, forks, verification and compactions.
  uint64_t commit_memory_bytes = 0;   // Commits. Background flushes get half as much again.
  uint64_t history_memory_bytes = 0;  // Replayed logs, and the object ids of a cleanup.
  // Whether to load fleet-wide state at start-up and keep it current. Size classes are stored
  // either way.
  bool loads_fleet_state = false;
  // Whether a node that has a disk cache and `list_member_ids` runs an IndexPreloader.
  bool preloads_indexes = true;
  // For tests: the format to write, whatever the store's object `format` says.
  std::optional<StoreFormat> store_format;
  std::string build_version;  // Announced in the lease.
};

struct EngineStats {
  uint64_t open_database_count = 0;
  uint64_t cold_load_count = 0;
  uint64_t preloaded_wake_count = 0;
  uint64_t stale_preload_count = 0;
  uint64_t lease_read_count = 0;
  uint64_t validated_read_count = 0;
  uint64_t saved_commit_count = 0;
  uint64_t refused_commit_count = 0;
  uint64_t unknown_commit_count = 0;
  uint64_t takeover_count = 0;
  uint64_t lost_lease_count = 0;
  uint64_t flush_count = 0;
  uint64_t compaction_count = 0;
  uint64_t deleted_object_count = 0;
  bool has_valid_lease = false;  // See NodeLease::IsHeld.
};

class IndexPreloader;

class Engine;

}  // namespace coldpage
