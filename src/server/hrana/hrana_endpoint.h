#pragma once

#include "cluster/rebalancer.h"
#include "server/auth/authenticator.h"
#include "server/http/heartbeat_sender.h"
#include "server/http/http_exchange.h"
#include "server/query/query_runner.h"
#include "server/streams/stream_closer.h"

namespace coldpage {

class SpanExporter;

// Handles the paths below /db/: decides which node runs a request, and runs or forwards it.
// Thread-safe.
class HranaEndpoint {
 public:
  struct Dependencies {
    Engine& engine;
    Membership& membership;
    Router& router;
    Rebalancer& rebalancer;
    HeartbeatSender& heartbeats;
    QueryRunner& runner;
    StreamCloser& stream_closer;
    MemoryBudget& budget;
    Metrics& metrics;
    SpanExporter* span_exporter = nullptr;  // Optional.
  };

  explicit HranaEndpoint(Dependencies dependencies) : node_(dependencies) {}

  // These require that `path` starts with /db/. The endpoint is the rest after the name.
  static std::string_view GetDatabaseName(std::string_view path);
  static std::string_view GetEndpoint(std::string_view path);
  // The caller has checked that `access` is for the database in the path.
  HttpResponse HandleRequest(HttpExchange& exchange, const Access& access);
  // Returns whether a native libSQL client of this node got the baton of another node's transaction
  // after `time`.
  bool HasForwardedNativeBatonSince(TimePoint time) const {
    return native_baton_time_.load() > time;
  }

 private:
  // Requires that the body is buffered. It can suspend. See HttpExchange::SuspendHandler.
  HttpResponse HandleQuery(HttpExchange& exchange, const Access& access, RoutingHistory history);

  const Dependencies node_;
  std::atomic<TimePoint> native_baton_time_ = TimePoint::min();
};

}  // namespace coldpage
