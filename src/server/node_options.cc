#include "server/node_options.h"

#include <sched.h>

#include <algorithm>

#include "format/keys.h"
#include "server/limits.h"

namespace coldpage {
namespace {

constexpr uint64_t kMinMemoryLimitBytes = 256 * kMiB;
constexpr uint64_t kMemoryBytesPerRequest = kMiB;
// A node can start together with its network or its store.
constexpr Duration kFirstReplyTimeout = std::chrono::seconds(10);
constexpr uint64_t kMaxRequestCount = 8192;
// A wake takes up to 300 ms, so this many keep a CPU busy at 4 ms of CPU time each.
constexpr uint64_t kWakesPerCpu = 80;
constexpr Duration kCpuTimePerWake = std::chrono::microseconds(7500);
constexpr uint64_t kMemoryBytesPerWake = 4 * kMiB;

size_t GetAvailableCpuCount() {
  cpu_set_t cpus;
  return sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : CPU_SETSIZE;
}

}  // namespace

uint64_t GetRequestMemoryBytes(const NodeOptions& options) {
  return options.memory_limit_bytes / 4;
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
  const uint64_t memory_bytes = options.memory_limit_bytes;
  if (memory_bytes < kMinMemoryLimitBytes) {
    return MakeError(StatusCode::kInvalidArgument, "--memory-limit {} is below {} bytes",
                     memory_bytes, kMinMemoryLimitBytes);
  }
  if (options.thread_count == 0) options.thread_count = GetAvailableCpuCount();

  // A quarter each for the page cache and for requests, 3/8 for open databases, and 1/16 for idle
  // connections. The rest is for threads, transfers and fragmentation. An idle connection keeps its
  // database open, so a larger share for them would exceed that of the databases.
  options.engine.cache.memory_bytes = memory_bytes / 4;
  options.engine.fetch.first_reply_timeout = kFirstReplyTimeout;
  options.engine.cache.disk_bytes = options.cache_bytes;
  options.engine.cache.disk_directory = options.cache_directory;
  options.engine.limits.max_open_database_bytes = memory_bytes / 8 * 3;
  options.query.max_idle_session_bytes = memory_bytes / 16;
  options.query.session.max_memory_bytes = GetRequestMemoryBytes(options) / 2;
  options.query.session.connection.temporary_directory = options.cache_directory + "/temporary";
  options.query.session.connection.writer_lock_timeout = kWriterLockTimeout;
  // The extra slot keeps every CPU busy while a slot passes from one thread to the next.
  options.query.cpu.slot_count = options.thread_count + 1;
  options.query.cpu.max_request_count =
      std::min(memory_bytes / kMemoryBytesPerRequest, kMaxRequestCount);
  options.query.wake_interval = kCpuTimePerWake / options.thread_count;
  options.query.max_wake_count =
      std::min(options.thread_count * kWakesPerCpu, memory_bytes / kMemoryBytesPerWake);
  return {};
}

}  // namespace coldpage
