#pragma once

#include "db/engine/engine.h"
#include "server/auth/authenticator.h"
#include "server/http/http_server.h"
#include "server/http/websocket_server.h"
#include "server/monitoring/span_exporter.h"
#include "server/query/query_runner.h"

namespace coldpage {

// A smaller pool would reserve no connection for leases.
inline constexpr size_t kMinStoreConnectionCount = 16;

struct NodeOptions {
  std::string store_url;
  std::string listen_address;
  std::string metrics_address;  // Empty for no MetricsServer.
  std::string node_id;
  std::string advertised_url;  // Default: the listen address.
  std::string cache_directory;
  uint64_t cache_bytes = kGiB;
  uint64_t memory_limit_bytes = 2 * kGiB;
  size_t thread_count = 0;              // The CPUs to use. Zero for all that the process may use.
  size_t store_connection_count = 256;  // Kept open while the node is idle.

  Credentials credentials;
  PublicKeySources public_keys;
  std::string audit_log_path;  // Empty for the log.
  TracingOptions tracing;
  std::string tls_certificate_file;
  std::string tls_key_file;
  std::string tls_ca_file;                   // Verifies peers. Default: the system's authorities.
  std::vector<std::string> allowed_origins;  // Of the web pages that may use the paths below /db/.

  // Node::Start derives the other fields of these two from the fields above.
  EngineOptions engine{.loads_fleet_state = true};
  // VACUUM of a database of 10 GiB takes 30 GiB of temporary files.
  QueryOptions query{.session = {.connection = {.max_temporary_bytes = 32 * kGiB}}};
  // Node::Start derives these from the memory limit and from the limits of the process.
  HttpServerLimits http;
  WebSocketLimits websockets;
  size_t max_request_count = 0;
  size_t max_temporary_file_count = 0;

  // On shutdown: how long /health fails before the port closes, and how long running requests and
  // open transactions may take.
  Duration drain_time = std::chrono::seconds(2);
  Duration drain_timeout = std::chrono::seconds(15);
};

// Checks `options`, and divides the memory limit and the CPUs among the node's parts.
Status CompleteNodeOptions(NodeOptions& options);

// The memory that running requests share.
uint64_t GetRequestMemoryBytes(const NodeOptions& options);
// Returns the memory limit of one SQLite connection.
uint64_t GetSessionMemoryBytes(const NodeOptions& options);

}  // namespace coldpage
