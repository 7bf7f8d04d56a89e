#pragma once

#include "cluster/http_connection.h"
#include "util/idle_pool.h"

namespace coldpage {

struct Member {
  std::string node_id;
  std::string url;

  bool operator==(const Member&) const = default;
};

struct PeerRequest {
  std::string_view target;  // The method is POST.
  HttpFields fields;
  std::string_view body;
  Duration connect_timeout = std::chrono::seconds(1);
  // The longest time without a byte from the peer. Heartbeats count.
  Duration silence_timeout = std::chrono::seconds(1);
  bool keeps_connection = true;
  // Optional. Called for each heartbeat, and with the size of the response body before it is read.
  // An error abandons the request.
  std::function<Status(uint64_t body_bytes)> check_progress;
};

enum class PeerOutcome {
  kReplied,
  kNotRun,     // The peer provably did not run the request.
  kNoReply,    // The peer may have run the request, or may run it later.
  kAbandoned,  // `check_progress` failed. The peer may have run the request.
};

struct PeerReply {
  PeerOutcome outcome = PeerOutcome::kReplied;
  Status error;           // Unless kReplied.
  HttpResponse response;  // If kReplied.
};

// Sends requests to other nodes over pooled keep-alive connections. Never retries. Thread-safe.
class PeerTransport {
 public:
  // `token` is the admin credential, or empty. `tls_context` is used for https URLs.
  PeerTransport(const std::string& token, TlsContext tls_context);

  PeerReply Send(const Member& peer, PeerRequest request);

 private:
  Result<std::unique_ptr<HttpConnection>> Connect(const std::string& url, Duration timeout);

  const std::string authorization_;
  const TlsContext tls_context_;
  IdlePool<HttpConnection> idle_connections_;  // By URL.
};

}  // namespace coldpage
