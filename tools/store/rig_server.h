#pragma once

#include <memory>
#include <string>

#include "tools/store/profile.h"
#include "tools/store/signature.h"

namespace coldpage::rig {

struct RigOptions {
  std::string listen_address = "127.0.0.1:0";  // Port 0 selects a free port.
  std::string data_directory;
  std::vector<std::string> shard_urls;    // In place of `data_directory`, for a gateway.
  std::string request_log_path;           // Empty for no log.
  std::string bandwidth_coordinator_url;  // Optional; see bandwidth_sharing.h.
  Profile profile;
  Credentials credentials;
  std::string tls_certificate_path;  // Empty for plain HTTP.
  std::string tls_key_path;
  size_t thread_count = 2;
  size_t address_count = 1;  // Consecutive IPv4 addresses from `listen_address`, with one port.
};

// An S3-compatible service with simulated latency, bandwidth and faults. The destructor stops it.
class RigServer {
 public:
  static Result<std::unique_ptr<RigServer>> Start(const RigOptions& options);
  virtual ~RigServer() = default;

  // Returns a URL such as "http://127.0.0.1:9000".
  virtual std::string GetUrl() const = 0;
};

}  // namespace coldpage::rig
