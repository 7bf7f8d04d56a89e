#pragma once

#include "cluster/router.h"
#include "db/engine/leased_engine.h"
#include "db/lifecycle/lifecycle.h"
#include "server/admin/temporary_directory.h"
#include "server/admission/admission_controller.h"
#include "server/http/heartbeat_sender.h"
#include "server/http/http_exchange.h"

namespace coldpage {

// Handles /admin/databases: the lifecycle operations. The caller has authenticated an admin.
// Thread-safe.
class AdminEndpoint {
 public:
  static constexpr std::string_view kPathPrefix = "/admin/databases";

  // Imported and exported files pass through `temporary_directory`.
  AdminEndpoint(Engine& engine, Membership& membership, Router& router, HeartbeatSender& heartbeats,
                AdmissionController& admission, const NodeTemporaryDirectory& temporary_directory)
      : engine_(engine),
        membership_(membership),
        router_(router),
        heartbeats_(heartbeats),
        admission_(admission),
        temporary_directory_(temporary_directory) {}

  HttpResponse HandleRequest(HttpExchange& exchange);
  // Later imports run without the node's lease, as a command's do, so that the lease can end.
  void StopUsingLease() { uses_lease_ = false; }

 private:
  Result<Engine*> GetImportEngine();
  // Requires that GetImportEngine has returned the unleased engine.
  Result<Engine*> GetLeasedEngine();
  Result<HttpResponse> RouteRequest(HttpExchange& exchange);
  // `route` is the method and the path, with "NAME" for the database's name.
  Result<HttpResponse> RunOnOwner(HttpExchange& exchange, const std::string& name,
                                  const std::string& route, RoutingHistory history);
  Result<HttpResponse> RunOperation(HttpExchange& exchange, const std::string& name,
                                    const std::string& route);
  Result<HttpResponse> ImportFile(HttpExchange& exchange, const std::string& database_name,
                                  const TransferOptions& options);
  Status ExportFile(HttpExchange& exchange, const std::string& database_name,
                    const TransferOptions& options);

  Engine& engine_;
  Membership& membership_;
  Router& router_;
  HeartbeatSender& heartbeats_;
  AdmissionController& admission_;
  const NodeTemporaryDirectory& temporary_directory_;
  std::atomic<bool> uses_lease_ = true;
  Mutex mutex_;
  std::unique_ptr<Engine> unleased_engine_ GUARDED_BY(mutex_);
  std::unique_ptr<LeasedEngine> leased_engine_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
