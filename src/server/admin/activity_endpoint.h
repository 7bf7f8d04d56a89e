#pragma once

#include "cluster/membership.h"
#include "server/http/http_exchange.h"
#include "server/query/query_runner.h"

namespace coldpage {

class ClusterActivity;

// Handles /admin/queries, /admin/top, /admin/databases/NAME/usage, and the requests that they send
// to each node. The caller has authenticated an admin. Thread-safe.
class ActivityEndpoint {
 public:
  ActivityEndpoint(Engine& engine, Membership& membership, PeerTransport& transport,
                   QueryRunner& runner)
      : engine_(engine), membership_(membership), transport_(transport), runner_(runner) {}

  // Returns nullopt for the request of another endpoint.
  std::optional<HttpResponse> HandleRequest(const HttpExchange& exchange);

 private:
  ClusterActivity MakeClusterActivity();
  Result<HttpResponse> ReportUsage(const HttpExchange& exchange, const std::string& database_name);
  Result<HttpResponse> ReportTop(const HttpExchange& exchange);
  Result<HttpResponse> ListQueries();
  Result<HttpResponse> CancelQuery(std::string_view query_id);
  std::optional<HttpResponse> HandleLocalRequest(std::string_view path);

  Engine& engine_;
  Membership& membership_;
  PeerTransport& transport_;
  QueryRunner& runner_;
};

}  // namespace coldpage
