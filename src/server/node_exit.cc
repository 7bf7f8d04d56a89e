#include "server/node_exit.h"

#include <fcntl.h>
#include <unistd.h>

#include "cache/disk_cache.h"
#include "cache/preload_store.h"
#include "db/commit/routing_state.h"
#include "db/lifecycle/node_records.h"
#include "util/file_descriptor.h"
#include "util/log.h"

namespace coldpage {
namespace {

// Opening the cache deletes the files that do not survive a restart, as the next start would.
Result<std::vector<uint64_t>> ScanCacheDirectory(const CacheOptions& options, bool erases_cache) {
  ASSIGN_OR_RETURN(const auto cache, DiskCache::Open(GetSystemRuntime(), options.disk_directory,
                                                     options.disk_bytes, options.key_rings));
  if (erases_cache) {
    cache->Clear();
    PreloadStore(options.disk_directory, options.key_rings).Clear();
  }
  // The caches ignore a failed unlink, as on a file system that has become read-only.
  const FileDescriptor directory(open(options.disk_directory.c_str(), O_RDONLY | O_CLOEXEC));
  if (access(options.disk_directory.c_str(), W_OK) != 0 || fsync(directory.get()) != 0) {
    return MakeErrnoError("cannot delete files in cache directory " + options.disk_directory);
  }
  DatabaseIdSet database_ids = cache->ListDatabaseIds();
  database_ids.merge(PreloadStore(options.disk_directory, options.key_rings).ListDatabaseIds());
  return std::vector<uint64_t>(database_ids.begin(), database_ids.end());
}

}  // namespace

Status StopAndRecordNode(std::unique_ptr<Node> node, const std::string& zone, bool erases_cache) {
  Status shutdown_status = node->Shutdown();
  const EngineOptions& options = node->GetEngine().GetContext().options;
  const std::string node_id = options.lease->node_id;
  const CacheOptions cache_options = options.cache;
  const std::shared_ptr<ObjectStore> store = options.store;
  NodeRecord record{.zone = zone, .incarnation = GetLocalIncarnation(node->GetEngine())};
  node.reset();  // No thread writes to the cache afterwards.
  const auto store_record = [&]() -> Status {
    ASSIGN_OR_RETURN(record.database_ids, ScanCacheDirectory(cache_options, erases_cache));
    // The record of a lease that has not ended would not count.
    if (record.incarnation == 0 || !shutdown_status.ok()) return {};
    FetchScheduler scheduler(GetSystemRuntime(), store);
    return WriteNodeRecord(scheduler, node_id, record);
  };
  if (const Status status = store_record(); !status.ok()) {
    GetLogger().warn("purges will wait for node {} until it starts or is retired: {}", node_id,
                     status.ToString());
  }
  return shutdown_status;
}

}  // namespace coldpage
