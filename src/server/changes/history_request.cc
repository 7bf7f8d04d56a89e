#include "server/changes/history_request.h"

#include "db/commit/expired_versions.h"
#include "db/commit/replay_memory.h"
#include "db/commit/time_barrier.h"
#include "db/engine/settings.h"
#include "db/manifest/manifest_times.h"
#include "db/manifest/version_selector.h"
#include "util/checksum.h"
#include "util/process_limits.h"

namespace coldpage {
namespace {

// A refusal would cut off a response that has begun, so that waits for memory instead.
constexpr Duration kFollowerMemoryTimeout = std::chrono::seconds(10);
// Readers of a few archived commits arrive together, and each finishes within a few rounds.
constexpr Duration kReadAheadMemoryTimeout = std::chrono::seconds(3);
constexpr int64_t kQueryHeadroomDivisor = 4;

}  // namespace

Status HistoryRequest::CheckToken() const {
  return CheckTokenIssueTime(database_->GetName(), GetTokenRevocationTime(GetManifest()),
                             GetTokenIssueTime());
}

Status HistoryRequest::PollManifest() {
  ASSIGN_OR_RETURN(stored_, ReadCurrentManifest(*database_));
  return CheckToken();
}

Status HistoryRequest::RefreshManifest(uint64_t settled_time) {
  RETURN_IF_ERROR(PollManifest());
  if (GetClosedTimestamp(GetManifest()) >= settled_time) {
    ASSIGN_OR_RETURN(stored_, OmitExpiredVersions(database_->GetEngine(), stored_));
    return {};
  }
  ASSIGN_OR_RETURN(stored_,
                   ReadSettledManifest(database_->GetEngine(), database_->GetReader().GetTracker(),
                                       FormatWallTime(ToWallTime(settled_time))));
  return CheckToken();
}

Status HistoryRequest::StartFollowing() {
  if (follower_.TryResize(1)) return {};
  return {StatusCode::kOverloaded,
          "too many requests wait for changes on this node; try again later, or poll"};
}

bool HistoryRequest::WaitForChange(TimePoint deadline) {
  const uint64_t version = GetManifest().state_version();
  while (GetManifest().state_version() == version && runtime_.GetTime() < deadline) {
    runtime_.SleepFor(std::min(GetManifestPollInterval(*database_), deadline - runtime_.GetTime()));
    // A drain ends only the wait. A request that is reading the history finishes, as a query does.
    if (node_.scopes.engine.GetContext().is_draining) return false;
    // A follower reads only what follows `version`, so it needs no copy without expired versions.
    if (exchange_.IsClientDisconnected() || !PollManifest().ok() ||
        !exchange_.CheckTokenIfDue().ok()) {
      return false;
    }
  }
  return true;
}

Status HistoryRequest::StreamResponse(const std::string& content_type,
                                      const std::function<Status(const BodyConsumer&)>& produce,
                                      const HttpFields& fields) {
  return exchange_.StreamResponse(content_type, produce, fields,
                                  std::bind_front(&HistoryRequest::RunSend, this));
}

// A client that does not read must not delay other followers. So during a send, its follower is
// outside `follower_buffers`, is charged only for the pages of its current commit, and can lose
// those to another request.
Status HistoryRequest::RunSend(const std::function<Status()>& send) {
  if (follower_buffer_bytes_ == 0) return RequestScope::RunSend(send);
  MemoryAccount& account = exchange_.GetAccount();
  const auto used_bytes = static_cast<uint64_t>(account.GetUsedBytes());
  RETURN_IF_ERROR(RequestScope::RunSend([&] {
    account.Subtract(GetBufferBytes() - std::min(GetBufferBytes(), held_page_bytes_));
    buffers_.ForceResize(0);
    return node_.scopes.budget.RunReclaimableSend(
        account, send, [this] { exchange_.GetConnection().GetSocket().Shutdown(SHUT_RDWR); });
  }));
  RETURN_IF_ERROR(scope_->ReserveMemory(used_bytes, kFollowerMemoryTimeout));
  buffers_.ForceResize(follower_buffer_bytes_);
  return {};
}

// A commit wakes all followers. Together, they would leave each other and queries no memory. One
// that lacks memory holds no turn, since followers of other databases could use it.
Status HistoryRequest::WaitForFollowerTurn(uint64_t byte_count) {
  MemoryAccount& account = exchange_.GetAccount();
  const auto total_bytes = static_cast<int64_t>(byte_count);
  follower_buffer_bytes_ = std::min(total_bytes, node_.follower_buffers.GetShare());
  const auto try_take_turn = [&] {
    if (!buffers_.TryResize(follower_buffer_bytes_)) return false;
    if (account.TryAdd(std::max<int64_t>(total_bytes - account.GetUsedBytes(), 0))) return true;
    buffers_.ForceResize(0);
    return false;
  };
  return scope_->WaitUntil(try_take_turn, kFollowerMemoryTimeout);
}

// A new reader leaves part of its database's share to queries, and to readers that have begun.
Status HistoryRequest::ReserveReadAheadMemory(uint64_t byte_count) {
  MemoryBudget& budget = node_.scopes.budget;
  MemoryAccount& account = exchange_.GetAccount();
  const std::string& name = database_->GetName();
  const int64_t added_bytes =
      std::max<int64_t>(static_cast<int64_t>(byte_count) - account.GetUsedBytes(), 0);
  bool is_reserved = false;
  const auto try_reserve = [&] {
    const int64_t usage = budget.GetUsage(name);
    const int64_t share = budget.GetShare(budget.GetUsage() - usage);
    // If other databases hold the memory, TryAdd must run, since it can reclaim theirs.
    const bool has_headroom =
        usage < added_bytes || usage + added_bytes <= share - share / kQueryHeadroomDivisor;
    is_reserved = has_headroom && !budget.HasWaiter(name) && account.TryAdd(added_bytes);
    return is_reserved;
  };
  RETURN_IF_ERROR(scope_->WaitUntil(try_reserve, kReadAheadMemoryTimeout));
  if (is_reserved) return {};
  return MakeError(StatusCode::kOverloaded,
                   "too little request memory is free to read the archive of database {:?}; try "
                   "again later",
                   name);
}

Status HistoryRequest::RunAdmitted(const std::function<Status()>& read_history,
                                   uint64_t read_ahead_bytes) {
  const std::string& name = database_->GetName();
  const bool can_be_refused = !exchange_.IsResponseStreamed();
  const auto check_cancellation = [this]() -> Status {
    if (!exchange_.IsClientDisconnected()) return {};
    return {StatusCode::kCancelled, "the client disconnected"};
  };
  scope_.emplace(node_.scopes,
                 RequestScope::Request{.database_name = name,
                                       .account = exchange_.OpenAccount(node_.scopes.budget, name),
                                       .start_time = runtime_.GetTime(),
                                       .token_issue_time = GetTokenIssueTime(),
                                       .check_cancellation = check_cancellation});
  const std::shared_ptr<void> scope_owner(this, [](HistoryRequest* self) {
    self->scope_.reset();
    self->follower_buffer_bytes_ = 0;
    self->buffers_.ForceResize(0);
  });
  const uint64_t start_bytes = std::max(GetBufferBytes(), read_ahead_bytes);
  if (!can_be_refused) RETURN_IF_ERROR(WaitForFollowerTurn(start_bytes));
  RETURN_IF_ERROR(scope_->Admit({.tenant_name = name,
                                 .can_be_refused = can_be_refused,
                                 .measure_cost = [start_cpu_time = GetThreadCpuTime()] {
                                   return GetThreadCpuTime() - start_cpu_time;
                                 }}));
  RETURN_IF_ERROR(scope_->StartExecution(ComputeChecksum(exchange_.GetHead().target)));
  if (read_ahead_bytes > 0) {
    RETURN_IF_ERROR(can_be_refused ? ReserveReadAheadMemory(start_bytes)
                                   : scope_->ReserveMemory(start_bytes, kFollowerMemoryTimeout));
  }
  RETURN_IF_ERROR(ReserveMemory(0));
  const Status status = read_history();
  scope_->FinishExecution();
  return scope_->ExplainError(status);
}

Status HistoryRequest::ReserveMemory(uint64_t byte_count) {
  const uint64_t total_bytes = byte_count + GetBufferBytes();
  // Turns limit how many followers hold memory, and each finishes soon.
  if (follower_buffer_bytes_ > 0) return scope_->ReserveMemory(total_bytes, kFollowerMemoryTimeout);
  Status status = scope_->ReserveMemory(total_bytes, Duration::zero());
  if (status.code() != StatusCode::kOverloaded || !exchange_.IsResponseStreamed()) return status;
  MemoryBudget& budget = node_.scopes.budget;
  const MemoryAccount& account = exchange_.GetAccount();
  const std::shared_ptr<void> wait_owner(nullptr, [&](void*) { budget.EndWait(account); });
  const auto is_finished = [&] {
    status = scope_->ReserveMemory(total_bytes, Duration::zero());
    return status.code() != StatusCode::kOverloaded || !budget.TryWait(account);
  };
  RETURN_IF_ERROR(scope_->WaitUntil(is_finished, kFollowerMemoryTimeout));
  return status;
}

Status HistoryRequest::ReserveSnapshot(const Snapshot& snapshot, uint64_t other_bytes) {
  return ReserveMemory(kReplayCopyCount * snapshot.GetView().GetLogSize().byte_count + other_bytes);
}

std::optional<uint64_t> HistoryRequest::GetTokenIssueTime() const {
  return access_.is_admin ? std::nullopt : std::optional(access_.grant.issue_milliseconds);
}

uint64_t HistoryRequest::GetBufferBytes() const {
  const Content& content = GetManifest().content();
  return std::min(kPageBatchBytes, uint64_t{content.page_count()} * content.page_size());
}

}  // namespace coldpage
