#pragma once

#include "db/engine/engine.h"
#include "db/history/commit_reader.h"
#include "server/admission/admission_controller.h"
#include "server/auth/authenticator.h"
#include "server/http/http_exchange.h"

namespace coldpage {

// One request that streams the history of a database from this node, whichever owns it. It checks
// the token against each manifest, and accounts for CPU time and memory. Not thread-safe.
class HistoryRequest {
 public:
  struct Dependencies {
    Engine& engine;
    AdmissionController& admission;
    MemoryBudget& budget;
    ResourceBudget& followers;  // Counts the requests that wait for changes.
  };

  HistoryRequest(const Dependencies& node, HttpExchange& exchange, const Access& access,
                 std::shared_ptr<DatabaseHandle> database)
      : node_(node),
        exchange_(exchange),
        access_(access),
        database_(std::move(database)),
        follower_(&node.followers, database_->GetName()) {}

  HttpExchange& GetExchange() const { return exchange_; }
  const std::shared_ptr<DatabaseHandle>& GetDatabase() const { return database_; }
  Engine& GetEngine() const { return node_.engine; }
  bool AllowsWrites() const { return access_.is_admin || access_.grant.allows_writes; }
  // Requires a success of RefreshManifest. Valid until that or WaitForChange is called again.
  const Manifest& GetManifest() const { return stored_->manifest; }

  // Also makes sure that no later commit is dated up to `settled_time`, in Unix milliseconds.
  Status RefreshManifest(uint64_t settled_time = 0);
  // Call it before WaitForChange. Returns kOverloaded if too many requests wait.
  Status StartFollowing();
  // Refreshes the manifest until its pages have changed, or until `deadline`. Returns false if the
  // request should end, because of its node, its client, its token or the store.
  bool WaitForChange(TimePoint deadline);
  // As that of HttpExchange, but it holds no CPU slot while it waits for the client.
  Status StreamResponse(const std::string& content_type,
                        const std::function<Status(const BodyConsumer&)>& produce,
                        const HttpFields& fields = {});
  // Calls `read_history` with a CPU slot and a memory account, which the next two functions need.
  Status RunAdmitted(const std::function<Status()>& read_history);
  Status CheckProgress();
  // Raises the account to at least `byte_count`, beside the buffers of any request.
  Status ReserveMemory(uint64_t byte_count);

 private:
  Status CheckRequestCanContinue() const;

  const Dependencies& node_;
  HttpExchange& exchange_;
  const Access& access_;
  const std::shared_ptr<DatabaseHandle> database_;
  Runtime& runtime_ = GetSystemRuntime();
  ResourceReservation follower_;
  ManifestPointer stored_;
  std::optional<MemoryAccount> account_;
  TimePoint next_check_time_ = TimePoint::min();
};

}  // namespace coldpage
