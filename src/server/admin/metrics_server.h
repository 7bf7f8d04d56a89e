#pragma once

#include "server/http/http_server.h"

namespace coldpage {

// Serves GET /metrics and GET /health without a token or TLS, and no other path. It has its own
// event loop and limits, so neither its clients nor those of the node's API starve the others.
class MetricsServer {
 public:
  struct Handlers {
    std::function<HttpResponse()> make_metrics_response;  // May block.
    std::function<HttpRouteOrResponse(HttpExchange&)> route_health_request;
  };

  // `listen_address` is HOST:PORT. Connections are refused until Start.
  static Result<std::unique_ptr<MetricsServer>> Bind(const std::string& listen_address);

  const std::string& GetUrl() const { return url_; }
  Status Start(Handlers handlers);

 private:
  MetricsServer(std::string url, std::unique_ptr<HttpServer> server);
  HttpRouteOrResponse RouteRequest(HttpExchange& exchange) const;

  const std::string url_;
  Handlers handlers_;
  MemoryBudget memory_budget_{0};  // No route buffers a body.
  ResourceBudget request_budget_;
  const std::unique_ptr<HttpServer> server_;  // It uses all other members.
};

}  // namespace coldpage
