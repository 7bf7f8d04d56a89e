#include "server/query/request_scope.h"

namespace coldpage {
namespace {

constexpr Duration kYieldInterval = std::chrono::milliseconds(2);
constexpr Duration kScopePollInterval = std::chrono::milliseconds(10);

thread_local RequestScope* admitted_scope = nullptr;

}  // namespace

RequestScope::RequestScope(ScopeContext& node, Request request)
    : node_(node),
      request_(std::move(request)),
      deadline_(request_.start_time + node.timeout),
      next_check_time_(request_.start_time + kYieldInterval),
      next_token_check_time_(request_.start_time + kTokenCheckInterval) {
  if (request_.cancels_all_waits) cancellation_scope_.emplace(&is_stopped_);
}

RequestScope::~RequestScope() {
  if (admitted_scope == this) admitted_scope = nullptr;
}

Status RequestScope::Admit(AdmissionRequest admission) {
  const std::string& name = request_.database_name;
  if (admission.can_be_refused && node_.has_memory_pressure && node_.budget.IsMajorConsumer(name)) {
    return {StatusCode::kOverloaded,
            "the node is near its memory limit, and the database holds much of its request memory"};
  }
  RETURN_IF_ERROR(node_.quarantine.GetDatabaseQuarantine().CheckDatabase(name));
  RETURN_IF_ERROR(CheckToken(request_.manifest_age));
  RETURN_IF_ERROR(ticket_.emplace(node_.admission, std::move(admission)).Admit());
  admitted_scope = this;
  return {};
}

Status RequestScope::StartExecution(uint64_t fingerprint, std::function<bool()> holds_writer_lock) {
  COLDPAGE_CHECK(admitted_scope == this);
  fingerprint_ = fingerprint;
  holds_writer_lock_ = std::move(holds_writer_lock);
  ASSIGN_OR_RETURN(const CrashRecord crash_record, node_.quarantine.CheckRequest(fingerprint));
  execution_.emplace(node_.quarantine, crash_record, request_.database_name);
  return {};
}

Status RequestScope::FindStopReason() {
  if (IsPreempted()) {
    return {StatusCode::kCancelled,
            "an operator's change of the database has ended this transaction"};
  }
  if (request_.start_time < node_.min_start_time.load()) {
    return {StatusCode::kUnavailable,
            "the node is shutting down, and its --drain-timeout has ended"};
  }
  if (serves_client_) RETURN_IF_ERROR(request_.check_cancellation());
  if (!request_.has_deadline || runtime_.GetTime() <= deadline_) return {};
  return MakeError(StatusCode::kLimitExceeded, "the request ran for more than {} ms",
                   ToMilliseconds(node_.timeout));
}

Status RequestScope::YieldSlot() {
  if (request_.token_issue_time && serves_client_ && runtime_.GetTime() >= next_token_check_time_) {
    next_token_check_time_ = runtime_.GetTime() + kTokenCheckInterval;
    const CancellationScope cancellation_scope(&is_stopped_);
    RETURN_IF_ERROR(ExplainError(CheckToken(ManifestAge::kRecent)));
  }
  ticket_->AcquireSlot();
  next_check_time_ = runtime_.GetTime() + kYieldInterval;
  return {};
}

Status RequestScope::ExplainError(const Status& error) {
  if (error.code() == StatusCode::kCancelled) RETURN_IF_ERROR(FindStopReason());
  return error;
}

Status RequestScope::ReserveMemory(uint64_t byte_count, Duration timeout) {
  const auto used_bytes = static_cast<uint64_t>(request_.account.GetUsedBytes());
  if (byte_count <= used_bytes) return {};
  Status status;
  RETURN_IF_ERROR(WaitUntil(
      [&] {
        status = request_.account.Add(byte_count - used_bytes);
        return status.code() != StatusCode::kOverloaded;
      },
      timeout));
  return status;
}

Status RequestScope::WaitUntil(const std::function<bool()>& is_satisfied, Duration timeout) {
  const TimePoint deadline = runtime_.GetTime() + timeout;
  while (!is_satisfied() && runtime_.GetTime() < deadline) {
    RETURN_IF_ERROR(FindStopReason());
    if (admitted_scope == this) ticket_->Suspend();
    runtime_.SleepFor(kScopePollInterval);
    if (admitted_scope == this) ticket_->AcquireSlot();
  }
  return {};
}

Status RequestScope::RunSend(const std::function<Status()>& send) {
  RequestScope* const scope = admitted_scope;
  if (scope == nullptr) return send();
  RETURN_IF_ERROR(scope->FindStopReason());
  scope->ticket_->Suspend();
  Status status = send();
  scope->ticket_->AcquireSlot();
  return status;
}

bool RequestScope::IsPreempted() {
  if (!was_preempted_ && holds_writer_lock_ && holds_writer_lock_()) {
    const auto database = node_.engine.GetRegistry().Find(request_.database_name);
    if (database && database->GetOwnership().IsPreempted()) was_preempted_ = true;
  }
  return was_preempted_;
}

Status RequestScope::CheckToken(ManifestAge manifest_age) {
  return CheckTokenValidity(node_.engine,
                            {request_.database_name, request_.token_issue_time, manifest_age});
}

}  // namespace coldpage
