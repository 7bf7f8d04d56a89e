#pragma once

#include "cluster/forwarder.h"
#include "server/authenticator.h"
#include "server/heartbeat_sender.h"
#include "server/http_exchange.h"
#include "server/query_runner.h"

namespace coldpage {

// Handles the paths below /db/: decides which node runs a request, and runs or forwards it.
// Thread-safe.
class HranaEndpoint {
 public:
  struct Dependencies {
    Membership& membership;
    Forwarder& forwarder;
    QueryRunner& runner;
    MemoryBudget& budget;
    Metrics& metrics;
    const FetchScheduler& scheduler;
    std::function<bool()> is_serving;  // Whether to accept new streams from other nodes.
  };

  explicit HranaEndpoint(Dependencies dependencies);

  // Requires that `path` starts with /db/.
  static std::string_view GetDatabaseName(std::string_view path);
  HttpResponse HandleRequest(HttpExchange& exchange, const Access& access);

 private:
  Result<HttpResponse> HandleQuery(HttpExchange& exchange, Query& query, bool is_cursor,
                                   bool is_forwarded, bool accepts_return);
  Result<HttpResponse> ContinueStream(Query& query, const std::string& baton,
                                      const ForwardedRequest& request, bool is_forwarded);
  Result<HttpResponse> StartStream(Query& query, const ForwardedRequest& request,
                                   bool is_forwarded);
  void RecordForwarding(const Query& query);

  const Dependencies node_;
  HeartbeatSender heartbeats_;
};

// The reply to another node that means "not run; choose another node".
HttpResponse MakeNotServingResponse();

}  // namespace coldpage
