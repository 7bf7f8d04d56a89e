#pragma once

#include <list>

#include "cluster/router.h"
#include "server/http/heartbeat_sender.h"
#include "server/http/http_exchange.h"
#include "server/jobs/job_operation.h"
#include "server/query/request_scope.h"
#include "server/sessions/sql_session.h"
#include "util/cancellation.h"
#include "util/fifo_semaphore.h"

namespace coldpage {

// Runs the items of jobs on the node that owns their database, or else on its placement node, in
// the time that queries leave. Thread-safe.
class JobWorker {
 public:
  // All items count as this one tenant, so together they get the share of one database.
  static constexpr const char* kTenant = "(jobs)";

  struct Dependencies {
    Engine& engine;
    Router& router;
    HeartbeatSender& heartbeats;
    ScopeContext& scopes;
    SessionOptions session;
  };

  explicit JobWorker(Dependencies dependencies) : node_(std::move(dependencies)) {}

  // Handles a path below kJobItemPathPrefix. The caller has authenticated COLDPAGE_TOKEN.
  HttpResponse HandleRequest(HttpExchange& exchange);
  // Blocks until the database's node has run the item.
  Result<ItemOutcome> DispatchItem(uint64_t job_id, const std::string& database_name,
                                   const CancellationCheck& is_cancelled);
  Result<std::shared_ptr<const JobOperation>> LoadOperation(uint64_t job_id);

 private:
  struct Item {
    std::string job_name;  // An id, or kQueryJobName.
    std::string database_name;
    std::string body = "{}";  // A paused peer never receives it, and so cannot run the item later.
    const CancellationCheck& is_cancelled;
    MemoryAccount& account;  // For its rows, until its reply is sent.
  };

  Result<HttpResponse> RouteItem(const Item& item, RoutingHistory history);
  Result<std::shared_ptr<const JobOperation>> FindOperation(const Item& item);
  Result<ItemOutcome> RunItem(const Item& item, RowSink& rows);
  // Waits briefly until the node's load allows another item. The result counts it as running.
  Result<std::shared_ptr<void>> AdmitItem();

  const Dependencies node_;
  // Its holder waits for memory, while other items fail and release theirs. So one always ends.
  FifoSemaphore memory_waiter_{GetSystemRuntime(), 1};
  Mutex mutex_;
  size_t running_count_ GUARDED_BY(mutex_) = 0;
  // The most recently loaded ones, by job id.
  std::list<std::pair<uint64_t, std::shared_ptr<const JobOperation>>> operations_
      GUARDED_BY(mutex_);
};

}  // namespace coldpage
