#pragma once

#include <deque>

#include "net/http_connection.h"
#include "net/proxy.h"

namespace coldpage {

// The steps that prepare a connected socket for requests. A step that returns kUnavailable waits
// for the socket, and must be called again. After kCancelled, a new connection may succeed.
using SetupSteps = std::deque<std::function<Status(HttpConnection&)>>;

// How requests reach one server: directly or through a proxy, with or without TLS. Thread-safe.
class Route {
 public:
  // Without `ca_file`, certificates are verified with SSL_CERT_DIR or the system's directory.
  static Result<std::unique_ptr<Route>> Create(const std::string& url, const std::string& ca_file,
                                               const Environment& environment);

  bool UsesTls() const { return server_.UsesTls(); }
  // Returns the address of the proxy, or else of the server.
  const Address& GetFirstHop() const { return proxy_ ? proxy_->address : server_.address; }
  // The steps refer to this route.
  SetupSteps CreateSetupSteps();
  // Returns the request target for `url`, and adds the fields that the route requires.
  std::string PrepareRequest(std::string_view url, HttpFields& fields) const;

 private:
  struct TlsHop {
    TlsContext context;
    bool has_bundle = false;
  };

  Status LoadAuthorities(TlsHop& hop, const std::string& ca_file) const;
  void AddTlsSteps(TlsHop& hop, const Address& address, SetupSteps& steps);

  Url server_;
  std::optional<Url> proxy_;
  std::string ca_directory_;
  Mutex mutex_;  // For the hops.
  TlsHop server_hop_;
  TlsHop proxy_hop_;
};

}  // namespace coldpage
