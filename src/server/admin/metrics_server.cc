#include "server/admin/metrics_server.h"

#include "server/api/api_error.h"

namespace coldpage {
namespace {

constexpr HttpServerLimits kMetricsServerLimits{.max_connection_count = 32,
                                                .max_waiting_connection_bytes = 4 * kMiB};
constexpr int64_t kMaxConcurrentScrapeCount = 8;

}  // namespace

Result<std::unique_ptr<MetricsServer>> MetricsServer::Bind(const std::string& listen_address) {
  ASSIGN_OR_RETURN(Address address, ParseAddress(listen_address));
  ASSIGN_OR_RETURN(auto server, HttpServer::Bind(address, TlsContext(), /*max_loop_count=*/1));
  address.port = server->GetPort();
  return std::unique_ptr<MetricsServer>(
      new MetricsServer("http://" + address.ToString(), std::move(server)));
}

MetricsServer::MetricsServer(std::string url, std::unique_ptr<HttpServer> server)
    : url_(std::move(url)),
      request_budget_(kMaxConcurrentScrapeCount, /*tenant_fraction=*/1),
      server_(std::move(server)) {}

Status MetricsServer::Start(Handlers handlers) {
  handlers_ = std::move(handlers);
  return server_->Start({.route_request = std::bind_front(&MetricsServer::RouteRequest, this),
                         .memory_budget = &memory_budget_,
                         .request_budget = &request_budget_},
                        kMetricsServerLimits);
}

HttpRouteOrResponse MetricsServer::RouteRequest(HttpExchange& exchange) const {
  const bool is_get = exchange.GetHead().method == "GET";
  if (is_get && exchange.GetPath() == "/health") return handlers_.route_health_request(exchange);
  if (is_get && exchange.GetPath() == "/metrics") {
    return HttpRoute{.tenant = "(metrics)", .buffers_body = false, .handle = [this](HttpExchange&) {
                       return handlers_.make_metrics_response();
                     }};
  }
  return MakeErrorResponse(404, {"NOT_FOUND",
                                 "the port of --metrics-listen serves only GET /metrics and GET "
                                 "/health; send other requests to the port of --listen"});
}

}  // namespace coldpage
