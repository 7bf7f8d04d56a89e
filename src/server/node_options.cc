#include "server/node_options.h"

#include <algorithm>
#include <filesystem>

#include "format/keys.h"
#include "server/admission/limits.h"
#include "server/http/origin_policy.h"
#include "util/process_limits.h"
#include "util/thread_pool.h"

namespace coldpage {
namespace {

constexpr uint64_t kMinMemoryLimitBytes = 256 * kMiB;
constexpr uint64_t kMemoryBytesPerRequest = kMiB;
// A node can start together with its network or its store.
constexpr Duration kFirstReplyTimeout = std::chrono::seconds(10);
constexpr uint64_t kMaxRequestCount = 8192;
constexpr uint64_t kBackgroundThreadCount = 256;  // An estimate for a loaded node.
constexpr uint64_t kMemoryBytesPerWake = 4 * kMiB;

// A cache that filled the disk would leave no space for the write buffers of large commits.
uint64_t GetMaxCacheBytes(const std::string& cache_directory) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::absolute(cache_directory, error);
  while (path.has_relative_path() && !std::filesystem::exists(path, error))
    path = path.parent_path();
  return std::filesystem::space(path, error).capacity / 4 * 3;
}

// Clients get half of the descriptors, requests a quarter for forwarding, and temporary files an
// eighth. The last eighth is for store connections, which renewals or hedging can double. Requests
// get half of the threads.
void DivideProcessLimits(NodeOptions& options) {
  const uint64_t descriptor_count = GetDescriptorLimit();
  const uint64_t thread_count = GetThreadLimit();
  options.max_request_count =
      std::min({options.max_request_count, thread_count / 2, descriptor_count / 4});
  options.max_temporary_file_count = descriptor_count / 8;
  options.store_connection_count = std::min(
      options.store_connection_count, std::max(descriptor_count / 16, kMinStoreConnectionCount));
  options.engine.fetch.max_hedging_connection_count = 2 * options.store_connection_count;
  options.http.max_connection_count = std::min(kMaxClientConnectionCount, descriptor_count / 2);
  options.websockets.max_connection_count = options.http.max_connection_count / 2;
}

// A node does not survive every refused allocation. It maps a stack for each running request, and
// its allocator keeps the mappings of freed memory.
Status CheckMappingLimit(const NodeOptions& options) {
  const uint64_t required_bytes =
      2 * options.memory_limit_bytes +
      (options.max_request_count + kBackgroundThreadCount) * kThreadStackBytes;
  const uint64_t limit_bytes = GetMappingLimit();
  if (limit_bytes >= required_bytes) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "`ulimit -v` or `ulimit -d` allows {} MiB, but a node with a --memory-limit of "
                   "{} MiB can map {} MiB; raise that limit, or limit the memory with a cgroup",
                   limit_bytes / kMiB, options.memory_limit_bytes / kMiB, required_bytes / kMiB);
}

Status NormalizeAllowedOrigins(NodeOptions& options) {
  for (std::string& origin : options.allowed_origins) {
    const Result<std::string> normalized = NormalizeOrigin(origin);
    RETURN_IF_ERROR(normalized.status().AddContext("--allow-origin"));
    origin = *normalized;
    if (origin == kAnyOrigin && options.credentials.admin_token.empty()) {
      return {StatusCode::kInvalidArgument,
              "--allow-origin * needs COLDPAGE_TOKEN, or else any web page could use the node"};
    }
  }
  return {};
}

}  // namespace

uint64_t GetRequestMemoryBytes(const NodeOptions& options) {
  return options.memory_limit_bytes / 16 * 5;
}

uint64_t GetSessionMemoryBytes(const NodeOptions& options) {
  return options.memory_limit_bytes / 8;
}

Status CompleteNodeOptions(NodeOptions& options) {
  if (!ValidateDatabaseName(options.node_id).ok()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--node-id {:?} does not match [A-Za-z0-9][A-Za-z0-9._-]{{0,127}}",
                     options.node_id);
  }
  if (options.cache_directory.empty())
    return {StatusCode::kInvalidArgument, "--cache-dir is empty"};
  RETURN_IF_ERROR(ValidateCredentials(options.credentials));
  if (options.credentials.admin_token.empty() && !options.public_keys.IsEmpty()) {
    return {StatusCode::kInvalidArgument,
            "--jwt-public-key and --jwks-url also need COLDPAGE_TOKEN, the credential of admins "
            "and peers"};
  }
  RETURN_IF_ERROR(NormalizeAllowedOrigins(options));
  const uint64_t memory_bytes = options.memory_limit_bytes;
  if (memory_bytes < kMinMemoryLimitBytes) {
    return MakeError(StatusCode::kInvalidArgument, "--memory-limit {} is below {} bytes",
                     memory_bytes, kMinMemoryLimitBytes);
  }
  if (options.thread_count == 0) options.thread_count = GetAvailableCpuCount();

  // 4/16 for open databases, 5/16 for requests, 2/16 for bulk work, and 1/16 each for large
  // commits, history, HTTP connections and threads. They are rarely full together, so the page
  // cache gets a quarter too, and shrinks if the node nears its limit. Idle SQLite connections
  // count as requests. Each keeps its database open, so a larger share for them would exceed that
  // of the databases. The engine adds 1/32 each for background flushes and small uploads.
  options.engine.cache.memory_bytes = memory_bytes / 4;
  options.engine.fetch.first_reply_timeout = kFirstReplyTimeout;
  options.engine.fetch.measure_thread_times = MeasureRecentThreadTimes;
  options.engine.cache.disk_bytes =
      std::min(options.cache_bytes, GetMaxCacheBytes(options.cache_directory));
  options.engine.cache.disk_directory = options.cache_directory;
  options.engine.limits.max_open_database_bytes = memory_bytes / 4;
  options.engine.bulk_memory_bytes = memory_bytes / 8;
  // Each task takes as large a share of the CPUs as the thread that receives the pages of wakes.
  options.engine.transfer_concurrency =
      std::min(options.engine.transfer_concurrency, 2 * options.thread_count);
  options.engine.commit_memory_bytes = memory_bytes / 16;
  options.engine.history_memory_bytes = memory_bytes / 16;
  options.http.max_waiting_connection_bytes = memory_bytes / 16;
  options.websockets.max_buffer_bytes = memory_bytes / 16;
  options.query.max_idle_session_bytes = memory_bytes / 16;
  options.query.session.max_memory_bytes = GetSessionMemoryBytes(options);
  options.query.session.connection.temporary_directory = options.cache_directory + "/temporary";
  options.query.session.connection.writer_lock_timeout = kWriterLockTimeout;
  options.query.admission.cpu_count = options.thread_count;
  options.query.admission.max_wake_count = memory_bytes / kMemoryBytesPerWake;
  options.max_request_count = std::min(memory_bytes / kMemoryBytesPerRequest, kMaxRequestCount);
  options.query.admission.max_tenant_request_count = options.max_request_count / 2;
  DivideProcessLimits(options);
  return CheckMappingLimit(options);
}

}  // namespace coldpage
