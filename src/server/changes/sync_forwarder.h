#pragma once

// A sync of libSQL's replica ends only when a request finds no further commit. A node that reads
// the manifest for each request can be slower than the writers, so the database's owner answers.
// A forwarded request is a POST, which nodes of release 0.4.0 refuse.

#include "cluster/membership.h"
#include "cluster/peer_transport.h"
#include "server/changes/libsql_replication.h"
#include "server/http/heartbeat_sender.h"

namespace coldpage {

// Thread-safe. Every function but IsForwarded blocks.
class SyncForwarder {
 public:
  SyncForwarder(const HistoryRequest::Dependencies& node, const Membership& membership,
                PeerTransport& transport, HeartbeatSender& heartbeats)
      : node_(node), membership_(membership), transport_(transport), heartbeats_(heartbeats) {}

  // Returns the owner's reply to GET /sync. Returns nullopt if there is no other owner, or if that
  // fails, so that this node runs the request and reports its own errors.
  std::optional<HttpResponse> TryForward(HttpExchange& exchange, const Access& access,
                                         const std::string& database_name);
  static bool IsForwarded(const HttpExchange& exchange, const Access& access,
                          std::string_view endpoint);
  // Answers a request for which IsForwarded is true. Its sender writes the audit record.
  Result<HttpResponse> AnswerAsOwner(HttpExchange& exchange, const std::string& database_name,
                                     std::string_view endpoint, FramePositionCache& positions);

 private:
  const HistoryRequest::Dependencies& node_;
  const Membership& membership_;
  PeerTransport& transport_;
  HeartbeatSender& heartbeats_;
};

}  // namespace coldpage
