#pragma once

#include "db/history/commit_reader.h"
#include "server/http/http_exchange.h"
#include "server/query/request_scope.h"

namespace coldpage {

// One request that streams the history of a database from this node, whichever owns it. A
// follower has a RequestScope only while it reads, and not while it waits. Not thread-safe.
class HistoryRequest {
 public:
  struct Dependencies {
    ScopeContext& scopes;
    ResourceBudget& followers;         // Counts the requests that wait for changes.
    ResourceBudget& follower_buffers;  // Counts the bytes of those that read a change.
  };

  HistoryRequest(const Dependencies& node, HttpExchange& exchange, const Access& access,
                 std::shared_ptr<DatabaseHandle> database)
      : node_(node),
        exchange_(exchange),
        access_(access),
        database_(std::move(database)),
        follower_(&node.followers, database_->GetName()),
        buffers_(&node.follower_buffers, database_->GetName()) {}

  HttpExchange& GetExchange() const { return exchange_; }
  const std::shared_ptr<DatabaseHandle>& GetDatabase() const { return database_; }
  Engine& GetEngine() const { return node_.scopes.engine; }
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
  // Calls `read_history` in a RequestScope, which the next two functions need. Its memory stays
  // reserved until the response is sent, or until HttpExchange::ReleaseMemory. It has at least
  // `read_ahead_bytes`, for which it waits briefly.
  Status RunAdmitted(const std::function<Status()>& read_history, uint64_t read_ahead_bytes = 0);
  Status CheckProgress() { return scope_->CheckProgress(); }
  // Raises the account to at least `byte_count`, beside the buffers of any request.
  Status ReserveMemory(uint64_t byte_count);
  // As that, for the log of a snapshot, beside `other_bytes`.
  Status ReserveSnapshot(const Snapshot& snapshot, uint64_t other_bytes = 0);
  // Sets how much of those buffers a follower can be using while it waits for its client.
  void SetHeldPageBytes(uint64_t byte_count) { held_page_bytes_ = byte_count; }

 private:
  Status WaitForFollowerTurn(uint64_t byte_count);
  Status ReserveReadAheadMemory(uint64_t byte_count);
  // As RefreshManifest, but the manifest can list expired versions.
  Status PollManifest();
  Status CheckToken() const;
  Status RunSend(const std::function<Status()>& send);
  std::optional<uint64_t> GetTokenIssueTime() const;
  uint64_t GetBufferBytes() const;

  const Dependencies& node_;
  HttpExchange& exchange_;
  const Access& access_;
  const std::shared_ptr<DatabaseHandle> database_;
  Runtime& runtime_ = GetSystemRuntime();
  ResourceReservation follower_;
  ResourceReservation buffers_;
  int64_t follower_buffer_bytes_ = 0;  // Of `buffers_`. Zero unless a follower reads a change.
  uint64_t held_page_bytes_ = UINT64_MAX;
  ManifestPointer stored_;
  std::optional<RequestScope> scope_;
};

}  // namespace coldpage
